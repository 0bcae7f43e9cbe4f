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

## Meeting the aim

The runs above fell short in three ways: 97% heard, single seconds far over 40 kbit/s, and an offer that did not come. The benchmark now lists each gap and keeps each packet, and its rates are of sliding windows. All figures are of real processes.

### Where the sound went

| cause | how it showed | mend |
| --- | --- | --- |
| **The test's line.** The gateway's address was also answered at the router's own cable, so for a while packets went up with no delay. | A round trip of 303 ms in the capture, which then jumped to 600 and cost 320 ms of sound. In the browser test's meeting of 500 ms, 303 needs no field line: the likely reason for the missing offer. | No ARP on that cable. The offer then came 24 times in 24, after 4.6 to 6.5 s. **The runs above were partly on too short a line.** |
| **Opus at a constant rate.** | Some 30 lone blocks a minute, with no loss near them. Through Chromium's codec alone, 8 kbit/s spoilt 0.07% of blocks from a microphone of 48 kHz, 0.65% from 44.1 and 2.6% from 16. A variable 7 or 8 kbit/s spoilt none, from 48. | A variable 7 kbit/s. The earlier blame on the note of 950 Hz was thus half the truth. |
| **Firefox** refuses frames of over 60 ms. | It was heard 0% of the time. | Two packets of 60 ms are joined, in every browser. |
| **The browser's SCTP** seems to time out on a lost packet, since its repair takes longer than its timer. | Stalls, and then packets of 700 to 1,000 bytes. | The bridge acknowledges a gap that the packets' numbers show to have held only speech. Its gain alone was not measured. |
| Two losses among three packets. | Gaps of 100 to 220 ms. | None: about 0.1%. |
| The detector, when one talker follows another. | One block at many turns: up to 0.7% of *hears*. | None. |

On the mended line, the old code heard 99.1% and was heard 98.7% in one run. The new code, in Chromium, over three builds that differ only in which doors are named: it heard 99.5, 99.1, 99.6, 98.2, 99.3, 99.5, 99.3, 99.5, 99.4, 99.6, 99.3 and 99.5%, and was heard 99.5, 99.7, 99.5, 98.8, 99.8, 99.8, 99.6, 99.1, 99.7, 99.7, 98.7 and 98.9%. In the one with 98.2%, both ways stalled in the same 2 s, when five browser jobs shared the four cores. The detector is now put in before the page settles on its buffer, and not after: putting it in seemed to cost a gap.

### Where the bytes went

The busiest 2 s, in Chromium, with three deaths of the bridge:

| step | down | up |
| --- | --- | --- |
| before | 53.2 | 52.5 |
| the five changes below | 37.6 | 42.2 |
| parity stops 1.3 s before a dial too | 38.3 | 39.3; 47.6 with no standby; 42.2 with speech for notes |
| answers at 7 kbit/s for 8, no counts of frames in the news, doors without seats left out | 36.5 | 37.8; 38.0 with speech |

These were made together, so no gain is known for each:

- A browser that sees a gap acknowledges every packet at once: 6 kbit/s. The bridge now gives each packet of speech up as the next sets out.
- A browser sends a message whole. The page now cuts all but speech and pings into pieces, and paces them.
- A dial is 4 kB up within 1.3 s. The page makes one at a time, speech gives up its parity for it, and the bridge drops to 25 kbit/s. A web door is tried after 8 s, and not 2.
- The test of large packets, which was sent twice on so long a line, is left out on a thin one.
- The bridge keeps to 32 kbit/s, and not 35. A slide takes 90 s to turn sharp, and not 70.

Dialling one at a time made useless dials dear. With 6 of 11 nodes at `--guests 0`, a second death cost 14.3 s, and 11.6 s in the old code. Such a node now says so in its announcement, and is named only where fewer than two others take guests. Naming it to nobody failed `guest_chair`: a guest whose only host died had nobody to ask for the next. Naming it last was not enough either: the page orders doors by the round trip of whoever told of them, and one death in six cost 15.4 s, and 46.2 kbit/s up. Coming in takes about 13 s, as it did.

Firefox once did not come in within 120 s, in 17 tries. No capture was kept, and the cause is not known. It did not recur in 50 tries at 787edf96, among four nodes: each took 11 to 13 s.

### Who begins the handshake

Firefox sends each flight at 0, 50, 150 and 350 ms. When it begins, it has two, and the first has 1,567 bytes. So on a thin line the page asks the node to begin, and the browser has one flight of 725 bytes to repeat. That also saves a round trip.

| Firefox, one run each | the browser begins | the node begins |
| --- | --- | --- |
| kbit/s up in the busiest 2 s, while coming in | 54.2 | 39.7 |
| after each of three deaths | 67.7, 59.8, 59.2 | 44.5, 42.7, 42.1 |

**That is still over 40.** Of the worst 11.1 kB, the dial has 4.2, speech about 4.4, and 1.5 are Firefox's acknowledgements, one for every packet. Leaving out the dial's try by TCP would save 0.3 kB; it was not built.

This had been turned down, since a node then sends unasked to an address that it has not proved. But while it has openings it already answers an unproved hello with a longer flight. Its own hello has 131 bytes, goes three times at most, and takes an opening. If there is none, or the node is older, the handshake stalls and the page goes back to beginning it. Finding that out door by door took 38 s among three older nodes, so one stall now counts for all.

### Longer lines

The manual allowed a round trip of 2 s. At 1.8 s, Chromium was not in after 50 s, and the page blamed a VPN: a handshake is seven round trips and was given 10 s, and a node waits only 5 s for the three before its first message. A thin line now has ten round trips, and there are two before that message when the node begins.

| round trip, s | Chromium is in after, s: before | now |
| --- | --- | --- |
| 1.4 | 37 | 26 |
| 1.8 | never answered | 51 and 54; it then heard 99.5% and was heard 99.6%, over 30 s |
| over 2 | never answered | the same, and the page says that the line is too long |

### Where the bridge runs

The issue asked for a client of the local API. The bridge stays in the node, for the reasons under *Choices*, and because it needs what only a host has: the guest's connection, its standing, and the keys that it may be given. What a separate process would have given is that the node's loop does not wait, and a thread gives that too. The mixer is `src/sound`, which the recorder, the telephone and captions use as well.

`web/isolated bench/field_bridge.ts`: ten field lines all talk, and the node has one core for all its threads. One run of 25 s each:

| the loop's wait, ms | median | 90% | 99% | longest |
| --- | --- | --- | --- | --- |
| mixing in the loop | 0.25 | 3.8 | 14.2 | 18.5 |
| on a thread | 0.24 | 0.4 | 1.8 | 4.9 |

### The offer

With one speaker, a voice that was broken for any reason told every guest to use a field line. The page now also asks for a sign from the guest's own line: a round trip of over half the deadline, or speech that its host has held back.

## A slow recorder

*Record* had twice warned of dropped speech on an overloaded machine. Those two runs were not reproduced, but reading showed four ways to lose speech that the node had in time, and all are closed:

1. The client library made a miss of any frame that was read after its deadline.
2. The node dropped speech with the video once 2 MB waited. Speech now has until 8 MB.
3. The movie ran on while the reading thread was held up, so the backlog had lost its place and was cut.
4. The movie was made 0.5 s behind, whatever the deadline.

`ARecorderThatIsHeldUp` stops a real recorder through 5 s of speech, and finds it in the file.

## The full measurement

`web/isolated bench/field_line.ts 60`, on real processes and four cores of a busy machine: a browser behind 128 kbit/s, 600 ms there and back, and 2% loss each way. Four others talk by turns, and its user all the time. Voices are notes over noise, and a share is of the 20 ms blocks in which the note reached the loudspeaker at half its loudness or more. Rates count every IP packet, in the busiest stretch since the field line was turned on, wherever that begins.

| | Chromium | Firefox |
| --- | --- | --- |
| hears, % | 98.2 to 99.6, in 13 runs | 99.6 to 99.7, in 3 |
| is heard, % | 98.7 to 99.8 | 99.3 to 99.8 |
| kbit/s down: busiest 2 s, and 1 s | 36.7 and 41.8, in a run with 3 deaths | 33.8 and 39.2, the same |
| kbit/s up | 34.9 and 39.8 | 44.5 and 60.0; while it only talks, 37.0 and 41.7 |
| silence when the bridge is killed, s | 2.1 to 3.9 | 1.9 to 3.1, in 6 deaths |

With synthetic speech for the notes (`SPEECH=1`), Chromium's busiest 2 s had 36.1 kbit/s down and 38.0 up.

It was 0.9 s behind. The offer came 5 to 8 s after the page, and the meeting 7 to 10 s after that. While both ends talked, a message came in 1.6 s and one of 900 letters left in 6 s. A hand took 0.4 s, and a slide 3 s, or 90 s until it was sharp.

A single second can have 50 kbit/s, when the page dials another node, and speech is not repaired for 4 s then. Firefox sends its part of a handshake four times on so long a line, which no page can stop.
