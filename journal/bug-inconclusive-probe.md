# A load probe that was too light or too noisy to tell counted as a pass

**How it showed.** A viewer who joined during a download with a still queue of 170 ms, among uplinks of 1.5 Mbit/s, played 5,964 frames late in four simulated seeds.
`chaos --lines --seed 653`, which has such a queue under 20 ms of jitter, played two frames 10 ms late.

**Cause.** A probe that saw no rise ended [the charge](standing-queues.md) after a longer wait, even if its load could not have raised a queue by more than the noise.

**Fix.** Until a probe has been conclusive, half of the round trip to the nearest peer stays off the deadline, at the source's end and at the viewer's.
So that few lines stay charged:
- A light load on an uplink is timed too. If its datagrams take plainly longer than small ones, the line is slow, and that load was enough.
- A load that seemed to fill the line must do so twice before a lighter one is believed.
- Otherwise the probe is repeated until the mean of its rises is sharp enough and shows none. Only a source repeats it on its uplink.

**Tests.** `InconclusiveProbe.*`, with wall clocks that are right and that are no witnesses.

**Cost.** Where all uplinks are weak or the jitter is heavy, the repeats take some seconds, and a far pair plays nothing until they end, or at all if they never tell.
`nasty/three-people`, whose wall clocks are seconds out, now breaks promise 3 in 7 of 10 shaken runs, from 1 of 10: the node that restarts plays about 97.8%.
With the charge alone that is 10 of 10, and with the repeats alone 5. It is `known.nasty/three-people`. The `load` and `probed` messages changed.

**Tried.** The charge alone broke `nasty/three-people` and `nasty/phone-cameras`. Two repeats were too few under heavy jitter. Asking the mean rise to be nothing never ended on a slow uplink, where it is about 0.15 ms with no queue.

**Tried against it.** A wall clock that was set through the queue lifted the charge: see [false witnesses](bug-false-wall-witness.md). Still queues of a download on lines of 400 and 1,000 Mbit/s
played nothing late on one seed each, with wall clocks that were right, false or no witnesses.
Nor did lines of 320 to 1,000 Mbit/s, or a site behind a download under 20 ms of jitter, on three seeds each, with clocks that were right or no witnesses.

**Found by** earlier work on [standing queues](standing-queues.md). The review of b8965d0 showed it again, in its parts on late frames and on the journal.
