# Load probes on a machine that stalls

**Decision:** left as it is. A sharper tolerance gained little, and could let a queue pass. It is kept in [a patch](patches/probes-between-stalls.patch).

**The problem.** Until a [load probe](standing-queues.md#a-queue-that-keeps-still) is conclusive, half of a node's nearest round trip comes off the deadline. On hosts that stall, those 6 to 15 ms stay for many seconds.
We traced it among 108 simulated members, on 15 hosts of which 4 stall for 30% of the time, 56 ms at a go. There are two causes.
1. A probe's tolerance goes by its link's jitter, which stalls swell. It was 1.5 to 4 ms, where 1 is needed to tell, though floors between stalls agreed to 0.1 ms.
2. A probe has three phases of 40 ms, and a stall spoils one of them in most tries. Each spoilt probe doubles the pause, up to 8 s, and some count as failures.

**What was tried,** against the first: a tolerance from the gaps between the probe's own quickest timings, and from the lower quartile of the changes on all of the node's links, whichever is larger.

| seed 1 | downlinks in doubt at 8, 12 and 16 s | pairs served | speech on time |
| --- | --- | --- | --- |
| as it is | 35, 19, 13 | 68.0% | 99.0% |
| sharper | 21, 15, 9 | 69.7% | 99.0% |

That is within one seed's luck, and `chaos --queues` was not played on it. **The second cause is the larger.** We would let a phase go on until it has 40 timings that no stall has held, which their times of arrival show.
Shorter pauses alone would give a moving queue more chances to pass by luck.
