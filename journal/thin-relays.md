# Full rate on thin relays

**The problem.** When [the audit](audit.md) takes its four strongest members away, two regions of twelve are left with relays of 5 to 10 Mbit/s. At full rate they missed frames, so we had made them cut it, in a meeting that
has twice the upload that it needs. We guessed that they should borrow more from next door. The simulator, given the audit's map, links and frames, said otherwise.

## What did not help
Frames missed in 11 quiet seconds at a fixed 400 kbit/s, of about 87,000: the median of seven seeds.

| with the usual traces | missed |
| --- | --- |
| as it was | 1,159 |
| far relays drawn more readily | 1,250 |
| busy ones shunned more | 1,310 |
| no relay under 2 Mbit/s | 1,559 |
| repair first in the queue | 1,531 |
| less parity for viewers | 1,113 |

Borrowing was already doing what it can: without it, four times as many were missed. But the next region is 36 or 60 ms away and back, and was itself two thirds full.

## What did
| with the audit's frames | missed |
| --- | --- |
| as it was | 822 |
| a gateway may fill 95% of its uplink itself, not 58% (and less parity) | 435 |
| and hold it for 18 ms with direct copies, not 9 | 248 |
| **both, and smaller groups, as far as its relays are busy** | **217** |

A relay is a short cut only while it is quicker than the gateway's own queue. One that is as thin as the gateway, and has 6 ms of queue, is not. It adds a hop, a chance of loss and often a wasted copy.
So the limits on direct copies now stretch with the relays' load and queue, and an idle meeting is as before (`quick/daily-call`: 0.028% missed, then 0.027%).

It helps any meeting that is short. `quick/cameras-together` at a fixed 325 kbit/s, over seven seeds:

| | served | bytes per useful byte |
| --- | --- | --- |
| as it was | 90.7% | 1.37 |
| longer bursts | 94.6% | 1.33 |
| a larger share | 96.5% | 1.33 |
| **both** | **98.9%** | **1.30** |

More of either gained nothing. Relays of 6 Mbit/s now miss 0.3% of frames at a load of 0.73, so only those under 7.5 get a lower goal, and the goal while cut went from 0.65 to 0.67.

## Where the cut must still come
The audit then kept full rate, and broke promise 3 twenty seconds later, when the thinnest region lost one more relay. Its load went only from 0.73 to 0.79, but its queues from 7 ms to 11, and its misses from 0.2% to 1.5%.
So the queue that ends full rate is now 10 ms, not 13. Rates then sawed between 340 and 400, since a cut load scales up to less than full rate really needs. A cut therefore lasts longer, but only on relays under 13 Mbit/s:
elsewhere it would keep a meeting cut that was fine before a fault tipped it.

The audit's next run kept full rate there, and every promise. It still failed one window elsewhere: see [audit.md](audit.md). Our copy of that stretch in the simulator is harder, being short, and its farthest
pairs play 96 to 98% at full rate on about half of the seeds.

## Taken back
Four of the audit's next five runs broke promise 3, the worst in 12 windows, mostly in that stretch. The cut came, and was undone a second later. A wider gap before a cut ends (0e043c9) did not make it last.
So **thin relays have their old, lower goals again**, and the higher ones are in 79a488f. Six seeds of our copy, with real timing:

| goals | worst pair | mean rate of the slowest camera | seeds that serve anybody |
| --- | --- | --- | --- |
| higher | 95.9 to 96.9% | 328 to 393 | 5 |
| higher, with the wider gap | 96.3 to 98.1% | 333 to 382 | 4 |
| **as before** | **98.2 to 99.1%** | 310 to 338 | 0 |

That gives up the main number in such a meeting for the sake of the promise, and does not quite keep the promise: four of those six still break it somewhere, and so did the audit's next run, in seven windows.
The larger share and longer bursts stay, except under runs of loss, where they [overloaded London's gateways](starved-pairs.md#what-it-cost-slow-tail).

Where every strong peer is behind a slow last mile, rates are still cut by a third. At full rate such a meeting played 86% of its frames, so the cut is not needless.

## Many symmetric NATs
Only open peers can serve those behind them. Where they had to give 60% of their upload to that, they ran at 95%, since they were also everybody else's favourite gateways. They now hand those viewers over, and run at about 75%.

Fourteen runs with 15 or 18 of about 60 behind such NATs, and six open peers:

| goal for their share | other viewers handed over | broke a promise | served | mean rate |
| --- | --- | --- | --- | --- |
| bold or careful, as for other relays | no | 6 | 0.54 | 343 |
| 0.68 | no | 1 | 0.36 | 347 |
| 0.68 | yes | 0 | 0.34 | 345 |
| 0.76 | yes | 5 | 0.71 | 376 |
| **0.71** (on later code) | **yes** | **0** | **0.54** | **360** |

Borrowing open peers from the next region changed the mean rate by less than the seeds differ, and was left out. So such a meeting still needs open peers with about twice what its walled viewers watch.
