# A camera goes on losing frames for half a minute after its uplink is back

**Found by** a tester of the core, on real processes. **It is mended, but for deep buckets.**

**How it shows.** An uplink falls to 250 or 300 kbit/s for 9 to 15 s. In 7 of 12 runs its node kept that figure until 40 s after the fall, and all viewers missed 5 to 85% of its camera on a whole line.

**Cause.** A probe is padded to use up the line's bucket, and the camera and speech leave no room for that in any second. So it waits for its next leave to overfill the line.
In three traced runs the line had no bucket. The node had taken it to have one of 29 to 61 kB while it was fast, presumably from a stall of the host. During the dip several probes met a queue from their first byte,
but `Bucket::on_knee` lowers a depth only when the whole of it has surely been saved up, which never happens under a full load.

**Tried first.** A node whose line cannot carry one copy of its own camera sent less for a second, to fit in one probe of up to half a second. That mended the test, but not a bucket of 16 kB, and 5 of 8 real runs still stayed low.
It also cost frames on a line that stays low, so it was not kept:

| played in the 43 s from 12 s after the fall | 200 kbit/s | 300 | 400 |
| --- | --- | --- | --- |
| unchanged | 24% | 96.1% | 99.2% |
| room every 2.4 s or so, within 82% of a second | 4% | 55%, and one overrun | 99.3% |
| after 3 s and then ever more rarely, within 92% | 13% | 93.7% | 99.3% |

**Fix.** A node whose line has fallen under what its camera needs, and has no room for a padded probe, makes one lull: it sends about a third less for a second, and then probes (`Prober::begin_lull`).
If that probe meets a queue well before the saved bytes are used, the bucket holds no more than passed. A false bucket is then gone, and the usual short probes find the line within 2 s of its return.
A real one that a probe of under half a second can empty gets a lull every 5 s, and then ever more rarely, up to every 30 s. A deeper one gets no more lulls.

| the estimator's model, 96 seeds, 300 kbit/s for 10 to 15 s | mean seconds until the line is used again: before | after | runs that overrun a line that stays low: before, after |
| --- | --- | --- | --- |
| no bucket | 1.7 | 1.2 | 0, 0 |
| a false one of 40 kB | 18.2 | 1.2 | 0, 0 |
| 4 kB | 26.9 | 6.7 | 0, 0 |
| 16 kB | 26.9 | 26.7 | 0, 1 |
| 60 kB | 27.1 | 27.1 | 0, 0 |

At 200 kbit/s three runs of 480 overran the line, by 44% at worst, where none had. On real processes, with a bucket of 4 kB, the camera was back at its full rate 10 s after the dip in three runs of three, and before in none.
The false bucket has been played only in the model.

**Tests.** `Blackouts.ACameraThatADipHadStarvedIsSoonWholeAgain`, which played 27% before, and `UplinkCapacity.ABucketThatIsNotThereDoesNotKeepAStarvedLineLow`. `LookingForABetterLineDoesNotOverrunOneThatStaysStarved` is the other side.

**Cost.** Those overruns, and frames behind a shallow bucket while the line stays low. In the 25 s from 12 s after the fall, four simulated runs played 7% for 20% at 200 kbit/s, 88% for 93% at 300, and 99.3% for 99.5% at 400. No speech was lost.

**What failed.** Letting a short probe refute the depth with no lull: on so thin a line one datagram passes for a queue, so no savings were ever sure, and real buckets were refuted. A quarter of the runs overran them.
Trusting any probe that got through after a lull did the same, since a node with a cap may know only a part of its bucket. So one must have met a queue first.

**What is left.** A real bucket that holds over about a third of a second of the fallen line, and a quarter of the runs with a shallow one, whose depth was not known in time. `known.starved-after-a-dip` has one of 16 kB.
