# A bottleneck with little room

**The problem.** Where the healthy call takes 90% of what its hosts can pass, `overload/start-90` held on 0 seeds of 10 and `shock-90` on 1, mostly at cut rates ([stragglers](stragglers.md)).
The busiest host is in fact 94% full. All figures are simulated unless they say otherwise: frames on time, and the lowest rate where that is not 400 kbit/s. What was kept is commit 3d9ccc5b.

## What the traces showed

- **The host's queue passed for a transfer on each node's line.** Nodes then offered a quarter of their uplink, with a transfer's backoff of 3 to 24 s. One in seven still did 15 s after the shock.
- **The surcharge saved little.** At 19 times the price a node sent 150 spares a second, against 176 with no bottleneck. The misses raised loss weights until they had bought the spares back.
- **Load probes kept the start's queue standing.** They fail in a queue and are repeated, at about 230 datagrams each. Their doubt, and not lateness, cost most of the frames.
- **Moves and handovers came in a wave** as lateness faded, 10 s after the start, and tipped the hosts again.

With no bottleneck, on one seed, spares are cheap to cut:

| | datagrams a node and second | on time |
| --- | --- | --- |
| as usual | 1,411 | 99.92% |
| loss weights of at most 1; 0.4; 0.15 | 1,403; 1,360; 1,314 | 99.92; 99.65; 99.65% |
| 4 times the price; 20 times | 1,380; 1,346 | 99.81; 99.73% |

## Trials

On seeds 1 and 2, with the clocks' offsets taken out so that traces line up. Two seeds rank only large differences, and rules that share a row were not measured apart. The losing variants were not committed.

| | `shock-90` | `start-90` |
| --- | --- | --- |
| before, seed 1 | 98.35/366 | 98.14 |
| The quarter lasts a third as long. Viewers cap their weights, and there is no surcharge. | 98.86, 99.28 | 83.6/375, 94.1 |
| that with a tighter cap, and lateness that begins later and fades in half the time | 91.3/263, 93.3/237 | 88.1, 92.2/330 |
| The same quarter, and weights of 0.15 throughout | 98.52, 98.05 | 94.1, 96.7/373 |
| The quarter lasts 2.5 s while others are late too. Weights buy nothing, at 12 times the price. Echoes share datagrams, and viewers' uplinks are probed later. | 98.77, 99.26 | 95.2, 95.9 |
| that, with no probe at all in a queue | 97.49, 98.83 | 97.3, 92.9/382 |
| that, but asking though all streams are behind | 97.90, 98.32/319 | 90.0/348, 90.1/234 |
| that, at 3 times the price | 97.23/290, 99.29 | 96.5, 98.88 |
| **and 10 times more during a burst, twice the wait before asking, and moves held back** | 98.82/384, 99.31 | 98.52, 98.93 |
| **and handovers held back** | | 98.67, 99.04 |

A cap at the viewer failed because phones never notice the queue, which is under two datagrams on their uplinks, and theirs are the highest weights. The factor for a burst was then set to 12.

## Where it ended

At ae24dbdc, which also has a quieter mesh, on fresh seeds from 2101:

| | held | on time | rate |
| --- | --- | --- | --- |
| `shock-90` | **5 of 10** | 98.7 to 99.7% | 400, but 396 once |
| `start-90` | **0 of 10** | 97.4 to 99.0% | 400 |
| `shock-75` | 3 of 4, where 10 of 10 others had | 99.0 to 99.8%; the one played 98.9% in its first 2 s | 400 |
| `start-75` | 4 of 4 | 99.7 to 99.8% | 400 |

So the shock's rates are mended, and **the start gained next to nothing.** Its first scored second is the worst, on every seed that we traced. Holding back moves and handovers did not end that, and we did not find what does it.

## A failed upstream's misses

In `Cheats.ThoseWhoAnswerEverything...` one pair missed 13 frames: six in a failover, and most of the rest 2.5 s later. The failover had left its viewers with loss weights of 15 to 60, and their successor was a home line, which then ran full.
Misses are now forgotten for half a second after a change that was not for price. Of 8 seeds cut short at 18 s, 8 hold against 7, and on time rose by 0.03 points.

## `quick/slow-tail`: not mended

It recovers in 2.9 and 3.2 s on two seeds. The slowed relays miss most, as viewers. The one that we traced had all its budgets after a second, and made no move; its loss weights stayed at 1 for over 2 s.
Giving it the budget of escapes changed nothing. Remembering that its queue had been its own gave 1.7 and 3.6 s, and was not kept.

## On real processes

One run each, on four cores of a machine whose other cores were full.

| run | result | the lab's lag |
| --- | --- | --- |
| `field-line` | No speech was missed. The line was offered 94% of its rate, and 102% in the busiest second. | 4.1 ms |
| `parity-fills-downlink` | 76.5% on time. Its 54 nodes were short of cores before the shock, so it says nothing of downlinks. | 9.1 ms |
| the same with 23 peers | Back in 2.5 s, and no line was offered over 89%. But 11 pairs broke promise 3, the worst with 93.5%. | 4.4 ms |
| `bench/short_of_cores.sh`: 19 nodes that took 1.9 cores, put on one | 99.2% from 10 s into the shortage until 10 s after it, and full rate 9 s after the relief | 14.4 ms, not valid |
| the same with 23 nodes | 69%, since they shed half of the cameras; a mean of 380 kbit/s after 10 s | 16.2 ms, not valid |
