# Why guests miss large tiles

**Decision:** a host hands its transport one millisecond at a time, probes a camera's uplink, draws cameras to wide lines that do not stall, and sends fewer mixes once its own line is nearly full.
Every figure here is simulated, from one run. **None has been checked on real processes or in a real browser.**

## The trace
Each missed frame of `real-call`, seed 102, was followed to where it ended: never at the host, late there, shed, dropped from the queue, or sent and not played. For those that were sent we kept the time that was left.

| cause | what showed it |
| --- | --- |
| **A guest's camera was dated by the proof for the whole call.** | With wrong wall clocks nothing could show its uplink idle. That is 10 ms of every frame, and 31 ms in `real-small`, whose speaker had no host in its town. All 93 unserved pairs there were that camera's. |
| **The speaker sat at a stalling host of 58 Mbit/s,** beside one of 220. | A camera paid the price of shortage like any viewer, and nothing for its key frames' copies. |
| **Cameras moved for prices that were false.** | The ping that answers a greeting names no need. So every 3 s a standby priced the seat as if it had no camera. |
| **Frames left 10 to 20 ms later than their host reckoned.** | The transport held 10 ms, and shared that among its connections. Key frames that seemed to have 20 to 30 ms in hand missed 77% of the time. Now 14 to 19% do. |
| **A busy host's relaying had one turn in three.** | It was compared with the earliest deadline since the guests' queue had last been empty, which was long past. |
| **Downlinks were still being probed at 30 s,** with 118 Mbit/s. | A busy host could afford only loads too light to decide, and idle ones probed standbys. |
| **A host that lacked 1% took a tile from every guest.** | Shares were alike, and each key frame raised every seat's cost. 5% of thumbnails were shed. |
| **The speaker's key frame makes a queue that mixes keep up.** | 27 kB for 69 guests is 50 ms of a line of 340 Mbit/s. All behind it are then too hurried for a resend, and their mixes take what would have drained it. At 79% of the line it stood for 250 ms. |

## Steps
`real-call`, seed 102, from 22 to 36 s, with no pods. This seed was tuned on. Any change moves the placing, which alone is worth ten points or more, so a row is no exact price of its change.

| % served | pairs | large tiles |
| --- | --- | --- |
| at 08790707 | 53.6 | 19.7 |
| a camera's price; relaying by the head of the guests' queue | 59.6 | 21.5 |
| (that with every last hop taken to be even, no probes, no early drops and an eighth more room: a bound, and not safe) | (72.2) | (54.4) |
| one millisecond in the transport; shares that differ by up to a tile; a steeper price; 78% of a line | 45.2 | 30.4 |
| the uplink's probe; a floor for probes, and none of standbys at a busy host; no mixes for thumbnails that waited | 72.9 | 57.2 |
| a third of the cameras' copies in a host's fullness; those mixes back; 20 ms of lead for large pictures | 64.5 | 67.7 |
| fewer mixes on a full line, and none for thumbnails that waited; 15 ms of lead; other work of the same day | 83.7 | 71.3 |
| true prices; pods by default | 84.1 | 74.5 |

After its failure the same seed went from 6.3% of pairs and 32% of frames to 8.0 and 63% with no pods, and to 32 and 74% with them.

On seeds that nothing was tuned on, at 0ceb0ab5, with pods. Cells are before the failure / from 2 s after it. No frame was late, and no cap was breached.

| | pairs | large tiles | frames on time |
| --- | --- | --- | --- |
| `real-small` 201 | 100 / 98.2 | 98.7 / **93.4** | 99.94 / 99.92 |
| 202 | 99.8 / 99.8 | 99.1 / 99.5 | 99.93 / 99.96 |
| 203 | 99.9 / 99.5 | 98.5 / 97.6 | 99.93 / 99.95 |
| `real-call` 201 | **94.9 / 17.3** | **90.3 / 7.4** | 99.56 / 68.3 |

`real-small` still takes 2.4 s for a change to a large tile on two of the three, against a goal of 1 s.

## The uplink's probe
It is [the downlink's](guests-probe.md), with the load sent by the guest on its lane, whose window stays open. Each timed message asks for the next few packets. A round counts only if 85% of them came, and on time, so a page that is late or sends nothing stays on the proof.
33 of the 34 guests' cameras had passed by 22 s. One on 5 Mbit/s can be overrun once, by 23 ms, since its frames had seemed to prove more. Voices, and cameras on slower lines, keep the old rule.

**As first built it played frames late** behind an upload on a very fast line. [It now proves less](bug-seven-unlucky-timings.md#one-that-was-no-luck), and the figures above are from before that.
With that mend and the same day's other changes, `real-small` serves 89.4, 99.1 and 97.7% of its pairs over the whole of seeds 201 to 203, and 66, 97 and 93% of large tiles.

## A loss on a sparse line
`quick/door-rush` fell to 97.6% on its own timing, against a floor of 98. Its misses were mobile guests with 76 ms in hand and a round trip of 46.
Each new packet put off the probe for the one before, so a loss showed only a round trip after the next frame. A fragment that was followed by a pause now keeps its own timer, and the test serves 99.5%. More mixes [had not helped](short-hosts.md#what-failed), probably because a newcomer has seen no loss, and so gets none.

## Where the bytes go
`real-call` with no pods, before its failure, in Mbit/s to all guests:

| | large pictures | thumbnails | speech | mixes | probes | packet headers, resends and pongs | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| after the first step | 1,178 | 598 | 263 | 190 | 118 | 345 | 2,692 |
| two steps before the last | 1,193 | 628 | 262 | 155 | 33 | 343 | 2,614 |

The members' overlay takes 0.5 to 0.6 Gbit/s more, of which a third is parity. A useful byte went from 2.15 to 1.92 there. **In `browser-200` it is 2.39, as before:** guests take 0.84, members' symbols 0.77, their parity 0.28 and their headers and control 0.14.

## What failed
- **Keeping back the new size until its key frame,** which would spare 0.3 s of both sizes. Playout begins with the first frame that is whole. So a key frame that needed a resend was overtaken and dropped, and a change took 2.3 s. A video that was at rest begins that way too, which may be why `real-small` is slow to change. That was not traced.
- **Taking cameras' key frames out of step.** A change of speaker has 32 thumbnails asked at once, and their encoders then stay together. One more request at a random time scattered them, but the bursts of misses were no smaller: the speaker's own key frame is enough.
- **Placing guests for a usual seat before any camera is on.** They moved as often.

## What stands in the way
- **Before the failure,** eastern hosts send at 80 to 90% of their lines without pods, and the speaker's key frames do not fit into the rest. The scenario's cameras do not obey [the largest frame](largest-frame.md).
- **After it,** seed 102 has 2.6 Gbit/s left, a third of it in London, Seattle and Los Angeles. Guests' records alone are 2.1, their packets 0.3 more, and the overlay's symbols 0.3. So no saving of mixes or parity can fit it.
  Pods send two thirds of that, once their links are open, and orphans have none. Cameras then slow to about 950 kbit/s, which by itself fails their pairs.
- **Not built:** shorter records (2% by arithmetic), one signature for several frames (7%, but a frame could not be played until its signature came), and placing guests by their large tile.
