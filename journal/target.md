# When a target should stop following

## The problem
Under [one price](one-price.md), calm days held, but 8 of 10 days with a shortage rested below the rate that they ask for. We plotted each camera's limit beside its target, and the cause was plain.
When upload falls, the limit dips for 3 or 4 s, recovers quickly, and then creeps up for 20 s more. The target came to rest at the bottom of the dip. In `quick/many-bottlenecks` six cameras
stayed at 110 kbit/s for good, under a limit of 310, and the test passed.

Promise 4 wants a target that rests, so it cannot simply follow. It has to guess early where the limit will end, and the limit has to be made quieter.

## What made the limit noisy
| cause | how we knew | mend |
| --- | --- | --- |
| Everybody moved at once in an overload, on quotes that differed mostly by their age. | 37,000 moves a second among 24,000 subscriptions. Links tripled, and control traffic rose from 0.3 to 3.5 Mbit/s a peer. | No moves by choice while a large cut is on its way. |
| The failure detector took a full gateway for a dead one. | In `long-loop`, trunks went from 3.4 to 11.8 for each stream. | A gateway that quotes an overload is left to its price. |
| A high report could displace one of the quorum's lowest on its way up. | A camera behind a proxy saw its limit jump between 250 and 430 every second. | Pass up the lowest, and also a fair share from each subscriber. |
| Viewers who took a stream straight from its source reported nothing. | `cameras-together` passed 10 of 16 runs, and 14 with the mend. | The source tells them its relays' fair rate too. |
| A proxy's limit counted its present trunks and viewers, which come and go with its price. | It fell from 310 to 105, and took 15 s to return. | One trunk for each camera, in a fixed share of the uplink. |

## Rules for the target
Figures are seeds passed of `quick/many-bottlenecks`, our hardest case, and the rate on drawn day 6008 at 300 people, which asks for 184 kbit/s. Other changes came between the rows, so only large differences count.

| rule | seeds | rate | |
| --- | --- | --- | --- |
| Follow the worst limit for 4 s, and rise on a step in it. | 7 of 16 | 149 | the first form |
| A plain dead band: follow whenever the limit is 20% off. | 0 of 8 | | It takes the creep in late steps, which breaks promise 4. |
| The same, following for 7 s. | 0 of 8 | 190 | `long-loop` settles too late. |
| Rise on any step above the limit's recent low. | 1 of 16 | | Every dip ends in such a step. |
| **Follow the typical viewer's limit for 5 s, and rise on a step in that.** | 11 of 16 | 186 | Kept. The worst limit ends up where the typical one is after 4 s. |

Room that only creeps up is taken after 20 s. That breaks promise 4 once, and we prefer it to a rate that is far too low for good.

## What did not help
| option | what happened |
| --- | --- |
| Move only if the gain has lasted 0.4 to 2 s. | No better rate, and more starved pairs: 2 of 16 seeds, together with the next. Load does have to move, and soon. |
| Move only to an uplink under the goal. | The same dip. |
| Raise the goal from 0.9 to 0.95 or 1. | 5 to 15% more rate. But day 6017 served 98% and 72% of pairs, where it served 99.95%. |
| Keep more of a public member's uplink from direct copies. | Worse on 13 of 14 days. A direct copy is the cheapest kind. |
| Price a proxy as if its cameras were at their ceiling. | No steadier than a fixed share. |

We guessed that the herd was the whole dip. Holding it back won only 2 to 5% of rate. Most of the dip is real: regions stand between 0.7 and 1.7 of load until viewers have moved.
