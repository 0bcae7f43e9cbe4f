# A field line

**The problem.** Behind 128 kbit/s and 600 ms, 0 of 1,509 frames of speech were played. A voice is 50 signed packets a second, or about 100 kbit/s, and none can meet 150 ms. The aim was 98% both ways in 40 kbit/s, at 2% loss.

## Choices

These were weighed on paper. Only the chosen one of each row was built.

| question | chosen | not chosen |
| --- | --- | --- |
| Where is the bridge? | In the guest's host, beside the node (`src/field`). The door, orders, attendance and the standby are then the guest's own. | A client of the local API: somebody would have to start two, and the browser would need a way to them. |
| Who signs answers? | The page, which dates each frame for when the bridge will have it, even by repair. That costs 8 kbit/s. | The bridge, which could then speak in the guest's name. |
| Frames | 120 ms: headers of 109 bytes take 7 kbit/s. | 20 ms: they take 44. |
| Loss | A streaming code of rate 2/3 inside each packet. It waits 240 ms, and left 117 of 100,000 frames lost. | Asking again waits over 600 ms. A whole copy makes 38 kbit/s up before any control. |
| A screen | The bridge keeps the latest small pictures, and passes them on undecoded. | Encoding anew needs picture codecs in every node. |

A guest's usual chatter had to go too: ten pings a second, inquiries twice a second, and a search that dials one more door for each millisecond of round trip. A handshake of six round trips also barely fitted the 5 s that it was given. These were changed together, so no gain is known for each. News is deflated; that gain was not measured either.

## Runs

`web/bench/field_line.ts`, as in [the manual](../docs/field-line.md). The kernel shapes the rate and loses packets. It has no netem here, so a small program adds the delay.

| run | hears, % | heard, % | up, kbit/s: mean, worst 5 s | silence when the bridge dies, s |
| --- | --- | --- | --- | --- |
| answers at 10 kbit/s | 98.9 | 98.5 | 38.5, 41.0 | not measured |
| the same | 98.9 | 99.7 | 37.9, 41.2 | 2.7, **8.6**, 2.7 |
| at 8 kbit/s, sent once, with fewer pings | 98.7 | **96.4** (94.9 beside a screen) | 32.8, 34.5 | 2.8, 3.8, 2.5 |
| the same, with a note of 200 Hz | 98.0 (99.6 in the next 70 s) | **97.2** (99.3) | 34.5, 37.4 | 2.7, 3.8, 3.3 |
| the same for 120 s, beside five browser tests | 98.7 | **97.6** | 34.3, 41.8 | not measured |

- By a capture, the speech packets' share fell from 30.9 to 27.3 kbit/s, and the rest of the gain was control.
- Chromium sent old speech again on a channel with a lifetime, in packets of 1,161 bytes. The channel now allows no repeats.
- **A wrong guess:** that the dial for a new standby could wait for a pause in speech, to keep under 40 kbit/s. The next death then cost 8.6 s. It now dials after 3 s, and passes the limit for a moment.
- **The 96.4% was the test's note.** It was of 950 Hz, far above any voice's pitch. Through libopus alone, with no network, the same detector gave 92.6% at 8 kbit/s and 95.9% at 10, but 99.9% for 200 Hz at 8. The note is now 200 Hz.
- Two later stretches still fell short of 98%. Both ran beside other browser tests, but the cause was not traced.
- Behind the satellite, the browser test once waited 50 s in vain for the offer, in eight runs. That was not traced either.

## A slow recorder

*Record* had twice warned of dropped speech on an overloaded machine. Those two runs were not reproduced, but reading showed four ways to lose speech that the node had in time, and all are closed:

1. The client library made a miss of any frame that was read after its deadline.
2. The node dropped speech with the video once 2 MB waited. Speech now has until 8 MB.
3. The movie ran on while the reading thread was held up, so the backlog had lost its place and was cut.
4. The movie was made 0.5 s behind, whatever the deadline.

`ARecorderThatIsHeldUp` stops a real recorder through 5 s of speech, and finds it in the file.
