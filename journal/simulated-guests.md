# How many guests a call bears

**Decision:** in the simulator a guest's host runs the real `src/guest` and the real SCTP, under the real pacer. The page is played by a copy in C++ (`lab/sim/browser`, `guest_hosts`, `guest_line`).
The judge holds guests to the same promises as members.

ICE and DTLS are three round trips and 37 bytes a packet, since OpenSSL has a clock and dice of its own. The guest's end of SCTP is ours, not a browser's, and has no congestion window.
Guests are not sent the meeting's state, and none uses TCP. So the figures below flatter what a guest sends, and a host's upload a little.

## What the first runs found
`gallery-guests.toml` adds 400 guests to the gallery call, whose 60 offices are the only nodes that they can reach. As first built, every cap held and nothing was played late,
but only **50%** of the guests' pairs were served. There was room enough. The faults were all about time:

1. **A guest kept the host that it found in its first 1.2 s.** In London that was usually in America, and such guests played 5 to 28% of frames. It now goes on looking, for longer the further its host is.
   A fixed number of tries was not enough: while cameras start, near hosts are full for a moment, and whoever had tried them then never came back. Those known to be nearer are now tried again, one every 3 s.
2. **A host timed its repairs for its own deadline.** A guest needs a whole round trip more: half for the way, and half because it knows its host's clock no better. The host now takes that off its deadline, and weighs a miss by its guests.
3. **A frame from far away has no time to be sent again** on the last hop, which loses 2%. It is now sent twice at once, for up to a third more bytes.
4. **A host's own queue passed for a guest's short downlink,** which then recovered at 8% a second. What expires while it waits for its turn no longer counts against the line.
5. **The old size of a picture counted against the room,** so a new spotlight pushed other guests' tiles out.

Share of guests' pairs served on `quick/gallery-guests`, seeds 1 to 3, once guests had near hosts:

| | | | |
| --- | --- | --- | --- |
| neither 2 nor 3 | 0.954 | 0.949 | 0.956 |
| 2 alone | 0.971 | 0.958 | 0.951 |
| **both** | 0.996 | 0.977 | 0.983 |

We tried 3 first, and alone it did nothing (0.958, 0.939, 0.970): the frames were late at the host already. Letting copies double the bytes was a little better in that small call,
but with 200 guests it filled the hosts, and 84% were served where a third gave 97%.
A price at half load of an eighth of the deadline sent guests to the next region too soon, and a forty-eighth packed near hosts too full (0.969). A sixteenth gave 0.983.

## Where it stands
Among the gallery call's 600, on seed 6, and for 400 guests on seeds 6 to 8. Cameras kept their full rate throughout, and no run broke promise 1, 2 or 4.

| guests | their pairs served | their frames on time | all pairs served |
| --- | --- | --- | --- |
| 100 | 99.4% | 99.91% | 99.9% |
| 200 | 97.8% | 99.86% | 99.4% |
| 300 | 97.3% | 99.77% | 99.1% |
| **400** | 93.6-94.6% | 99.43-99.56% | 97.4-97.8% |
| 500 | 84.6% | 98.48% | 93.0% |
| 600 | 55.8% | 87.56% | 77.8% |

So the call carries 400 guests usably, and falls away beyond that. **Held to 99.5% of all pairs, it bears between 100 and 200.**

Not solved:
- **Promise 3 is broken for some guests in every large run:** those furthest from a camera, and the few whose own region's hosts are full. Repair symbols across streams would do on the last hop for much less than copies, but the page would have to decode them.
- With 16 guests added to `quick/storm`, promises 1, 2 and 4 held, and the worst guests played 86 to 89% of a camera outside grace.

## Shares that install

| people | share that installs | pairs served at the peak | seeds |
| --- | --- | --- | --- |
| 600, with 40 cameras | 25% | 99.95 to 100% | 3 |
| | 20% | 99.3% | 1 |
| | 15% | 93.4% | 1 |
| | 10% | none at full rate: cameras slow to as little as 240 kbit/s, and 98.1% of frames are on time | 1 |
| 100, with 16 cameras | 25% | 100% | 3 |
| | 20% | 100% | 1 |
| | 15% | 98.2% | 1 |
| | 10% | 87.1 and 93.7% | 2 |

These are `tidemesh-lab sim` of `scenarios/browser-call.toml` and `browser-small.toml`, with their groups scaled. Below 25%, the call of 600 was shortened to 27 s and scored over its last six, in which a few lost frames weigh more.
Among 600, upload runs short from 15% down: the strong members then send at three quarters of their caps or more. Among 100, the loss at 15 and 10% was London's, which had no host for some or all of its guests.
