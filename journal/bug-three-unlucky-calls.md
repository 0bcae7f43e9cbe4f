# Three calls that fail on some timings

**Open.** They turned red together, once the clock interval, the reading of a node's own machine and the keepers had all changed the simulator's timings. Each was then played with nodes that wake up to 60 µs sooner or later (`TIDEMESH_SHAKE_US`).

| scenario | how it fails | timings that fail at 374181e1 | at 35998d97, with only the shedding | at 6c398fd7 |
| --- | --- | --- | --- | --- |
| `limits/half-lost` | the camera's target dips for some seconds, to a mean of 357 kbit/s against 390 | 0 of 17 | 1 of 12 | 2 of 17 |
| `nasty/one-near-anchor` | 96 to 97% of pairs are served, against 98 | 2 of 17 | 3 of 12 | 6 of 17 |
| `outages/bucket-relapse` | the camera stays near 150 kbit/s for 20 s after its line is ample again | 2 of 5 | not played | 2 of 5 |

The third is an old bug, whose test passed by luck. The first two were then played on more timings, from 30 µs sooner to 30 later:

| scenario | 374181e1 | 08790707 | with [speech first](speech-first.md) and wider datagrams | what happens |
| --- | --- | --- | --- | --- |
| `half-lost` | 2 of 34 | 2 of 17 | 2 of 34 | The line's estimate is cut for loss alone: 1,184 kbit/s of 10,000, in the one run that was looked into. One of the last two failures is instead a stream that is slow to recover. |
| `one-near-anchor` | 4 of 16 | 8 of 16 | 4 of 16 | Key frames are missed, 5% of them in one run, where a typical frame takes 115 ms by way of a far anchor. The pairs play 98.4% of their frames or more, but under 95% of their bytes. |

**So both are old bugs too,** and fail as often as they did before there was any shedding. Neither is mended. For the first, look in `estimate/line_estimator`. For the second, a camera's key frames would have to be limited by its viewers' slack, and not only by its uplink.

**Their tests are weaker for now.** They were ordinary `call.` tests, and are `known.half-lost`, `known.one-near-anchor` and `known.bucket-relapse`. Each may fail only as above, and never by a frame or a cap. Choosing a timing on which they pass would have hidden them.
