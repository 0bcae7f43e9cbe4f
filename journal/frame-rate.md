# A shortage of processor costs rate, and then frames a second

**The problem.** When many real nodes shared too few cores, each late node lowered the upload that it offered. Its neighbours were just as late, so work only moved among them, through more relays.
Rates stopped falling at about 155 kbit/s, and a lower rate frees little: a frame costs a signature and a datagram at any size. A limit that had once been too much was then kept for five minutes.

## Fewer frames
Below the floor a target goes on as a *level*, which is the rate whose load is that of the floor with fewer frames. The fair rate, the target's steadiness and the viewers' ration needed no change, and a shortage of upload takes the same steps.

The limit is a new notice, since clients must skip those that they do not know. A longer `target` would have broken them. Having viewers drop temporal layers was the other way, but not every encoder has layers, and gateways take them all.
A feed cannot be told anything, so it leaves out only the frames that nothing needs.

The target stands, so frames grow. At 10 a second most need two datagrams: a real node sent 860 a second at 30 frames, 970 at 20, and 650 at 15 and at 10. What falls is signatures.

## The first design: the processor as one more uplink
Commit e0706c07. Each feed stated its sender's load. A viewer took the lower of its own and its upstreams' median, and reported a fair rate for that, by the usual quorum of one viewer in fifty.
Real nodes with 20 cameras on two cores, one run each:

| nodes | played | rate | after relief |
| --- | --- | --- | --- |
| 25, which fill 79% | 99.95% | 400 | |
| 31 | 98.4%, with seconds of 92 and 84% | 105 to 302, swinging | |
| 38 | 99.2%, with one second of 86% | 100, with fewer frames | 400 after 4 s |
| 38, by the wait of datagrams in the socket | 69 to 98% | 117 to 393 | 400 after 6 s, but 97% played for 11 s |

The socket's wait hardly tells, since half a batch is in it: 2.4 ms with 25 nodes, and 5 where a quarter of the frames were missed. How late each turn begins does.

It lost for two reasons. A fair rate needs a load that grows with the work, and a wait grows far faster, so rates swung. And two late hosts of a region would have made a quorum for a meeting of 600.

## The design that was kept: steps
Two medians travel up with the subscriptions, and the source takes a step and looks again. Simulated in `overload/short-of-cores`: 36 peers whose hosts are 90% busy lose a third of their speed for 30 s.
Each row adds to the one before. The figures are frames on time over the whole run, on seeds 1 to 4.

| rule | on time | what it did |
| --- | --- | --- |
| Step up after 1.2 s of room, by two if the wait is near nothing | 98.96, 98.15, 97.97, 98.31% | Swung every 4 s. The wait was still falling when a try began, so the next lull passed for relief. |
| Wait 2.5 s after a shortage, and stop before the step that failed until the wait has halved. The simulator counts a turn's queue for its core. | 99.26, 98.84, 99.45, 99.50% | A third of the cameras made room before the rest heard. The shortage then did not count as shared, and all parity was dropped for 10 s, once after the relief. |
| It is shared once one camera in eight has slowed; parity is no longer held off after an overrun; quick steps up only under 0.8 ms | 99.13 to 99.61% on the scoreboard's nine runs | Rates still move while the shortage lasts, which breaks promise 4. The three changes were not measured apart. |

**A wait alone is no sign.** 27 real nodes in two near regions waited 3 ms at each turn, and played 99.3 to 100%. So a viewer is short only if it also misses 1% of its frames. That keeps a call of three on busy laptops at full rate, too.

**Cameras drift apart.** Each finds its own steps, and on real nodes they ended between step 1 and step 5. So feeds carry the steps, and a camera keeps close to the median.

**Parity takes what was freed.** At 100 kbit/s upload is cheap and loss weights are high: a real node sent 50 to 150 kB/s of parity. With its worth halved, and misses forgotten while it is short, that was 10 to 55.

## On real processes
The target, 98% with one and a half times the nodes, **is not shown.** All runs shared a busy machine whose speed changed by a factor of two or more from minute to minute, and only one was valid. One run each, by `bench/short_of_cores.sh`.

| rule | nodes, cores | on time | what happened | the lab's lag |
| --- | --- | --- | --- | --- |
| by the wait alone | 33 on 2 | 87.9% | It shed a quarter of the cameras. | 12.4 ms, not valid |
| the second row above | 33 on 2 | 94.8% | Mostly over 99% at 10 to 15 frames a second, with seconds of 83 to 93% after steps up. Full rate was not back 14 s after the relief, which was onto the lab's own cores. | 11.7 ms, not valid |
| the third | 18 on 1 | 99.7% | At the core's edge. Parity gave way, and no camera slowed. | 3.7 ms |
| the third | 25 on 1 | 85.8% | Two cores had not carried these even at 100 kbit/s, so this was far over one and a half times. Speech played 94.9%. | 24.8 ms, not valid |

It was not run on 600 processes. That a few late hosts slow no camera follows from the medians, and has no run of its own.

### On a quiet machine, old against new
`bench/cost/forty-cameras.toml` with 80 nodes and a floor of 100 kbit/s, on 32 idle cores, with the two builds in turn. A first run gave what the nodes take. A second left them two thirds of that, in whole cores, for 35 s of the 71 that are scored.

| seeds 1101, 1102, 1103 | 5079439 | cea024c3 |
| --- | --- | --- |
| cores for a node | 0.122, 0.119, 0.127 | 0.096, 0.103, 0.100 |
| need over supply | 1.39, 1.59, 1.45 | 1.54, 1.65, 1.60 |
| on time, over the whole run | 93.1, 84.7 (not valid), 94.7% | 97.4, 97.0, 97.5% |
| during the shortage | | 95.7, 95.2, 95.4% |
| from its fourth second | | 99.4, 97.7, 98.8% |
| full rate, after the relief | 16, 17, 11 s | 6, 7, 8 s |

**Full rate is back within 10 s, but 98% is missed.** The first two seconds play only 32 to 73%, since the nodes lose three quarters of their cores at a stroke. Most later dips, to between 73 and 95%, come with a try at a higher rate.
