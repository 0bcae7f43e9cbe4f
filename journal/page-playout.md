# When the page plays a frame

**Decision:** picture and speech of one source are both played at their capture time plus one delay. That delay is the least which
covers 99% of its recent speech and 95% of its recent pictures. While there is speech it sets the delay, and the picture follows.

The delay has since come down, and gaps are filled: see [mouth-to-ear](mouth-to-ear.md).

## The problem
The node hands over a frame as soon as it has it: most after 40 ms, a repaired one after 100 to 150. Played as they come, speech would
break at every repair and the picture would run ahead of it. Holding everything to the deadline would be smooth, but would charge a
neighbour the delay of the furthest member.

## How much of the jitter to wait for
`web/bench/delay.ts` gives one browser a camera that shows a bar code of the time and a microphone that beeps on the second. Another reads
the pixels and the loudspeaker's samples. They are in Miami and Washington, joined only by a relay, at 2% loss. The figures include
encoding, decoding and one refresh of the display, but no real camera or monitor. Two runs of 25 s each, on a busy host, for a silent source:

| pictures waited for | camera to screen, median | frames a second |
| --- | --- | --- |
| 50% | 85, 93 ms | 26.9, 27.6 |
| 95% | 116, 124 ms | 28.7, 29.8 |
| 99% | 123, 146 ms | 27.2, 29.4 |

Frames come in order, so one repair delays the next two as well, and those that are late together are shown as one.

The last two were then compared on a quiet 32-core EPYC at `aa55538`, alternately, three runs of 35 s each:

| pictures waited for | silent source, median | frames a second | median tile of forty |
| --- | --- | --- | --- |
| **95%** | **104, 130, 123 ms** | **28.7-29.4** | **28.9-29.1** |
| 99% | 133, 126, 151 ms | 28.8-29.8 | 29.7-29.8 |

We keep 95%: under one frame a second is worth less in a conversation than about 15 ms. In the same three runs:

| | |
| --- | --- |
| camera to screen while the source talks, median | 202, 228, 191 ms |
| microphone to loudspeaker, median | 204, 210, 203 ms |
| sound ahead of picture, all 105 beeps (45 is noticed) | -16 to +21 ms |
| time frozen | 0 to 0.7% |

So talking costs the picture some 80 ms: speech waits for its 20 ms packet to fill, for the slowest 1% of repairs, and for the browser's
mixer. The way to shorten it is fewer repairs. In the simulator, spending idle upload on spare symbols took this call's 99th percentile
from 100 to 56 ms and its misses from 0.12% to none, but took small-call.toml from 1.24 to 1.74 bytes uploaded per useful byte.
It is not in.

## Lip sync
Speech cannot be stretched unnoticed, so it is laid end to end on whole samples, and the picture takes whatever delay that comes to.
Two guesses were wrong.

- We allowed a picture 25 ms to get from the page to the glass. Six runs put the sound 4 to 26 ms ahead (medians), and once 35 ms, where 45
  is noticed. The allowance is now 38.
- A late packet was first played at the earliest moment, which made the next one late too. In the test of a change of route that gave
  more than ten clicks. A late packet now buys 10 ms to spare.

Capture times come from the devices' evenly spaced timestamps, tied to the page's clock by the quickest recent arrival. That cannot see
a real camera's own constant delay, so with one the picture will be later than measured here by that much.

## Never late, with no common clock
`play_by` is on the node's clock, which a page cannot read. The usual estimate, the midpoint of a round trip, is wrong by half of any
one-sided wait, and a busy page waits on one side only. Instead the page keeps bounds: the node read its clock after the page asked and
before it heard. Deadlines are mapped with one bound and `handed_at` with the other, so both errors are early. The bounds widen by 500 ppm,
and are dropped if the wall clock runs ahead of the page's, as it does across a closed lid. In the unit test, with waits of up to 200 ms
on either side, no deadline is ever stretched and under 6 ms is given away.
