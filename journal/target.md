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

Room that only creeps up is taken after 20 s. That breaks promise 4 once, and we prefer it to a rate that is far too low for good. ([No longer.](bug-restless-target.md))

## What did not help
| option | what happened |
| --- | --- |
| Move only if the gain has lasted 0.4 to 2 s. | No better rate, and more starved pairs: 2 of 16 seeds, together with the next. Load does have to move, and soon. |
| Move only to an uplink under the goal. | The same dip. |
| Raise the goal from 0.9 to 0.95 or 1. | 5 to 15% more rate. But day 6017 served 98% and 72% of pairs, where it served 99.95%. |
| Keep more of a public member's uplink from direct copies. | Worse on 13 of 14 days. A direct copy is the cheapest kind. |
| Price a proxy as if its cameras were at their ceiling. | No steadier than a fixed share. |

We guessed that the herd was the whole dip. Holding it back won only 2 to 5% of rate. Most of the dip is real: regions stand between 0.7 and 1.7 of load until viewers have moved.

## The last changes
| change | why |
| --- | --- |
| Two rises that are soon taken back make the next wait 5 s. | The old rules damped a limit that leaps and collapses, and the new one had lost that. |
| The typical viewer's band is 6% at the ceiling too. | With parity giving way, extra loss left the limit just inside 13%, and was answered after 3 s or more. |
| A mild dip must last 0.6 s while the target follows, and 1.5 s at rest. | One gateway's dip of a second cut its camera by a fifth. |
| The worst off get a band of 30% at the ceiling. | In `nasty/worldwide` a few regions full of parity cut 3 seeds' rates to 345, 400 and 352. They are now 383, 400 and 386. |
| A second anchor that has a stream does not fetch it from the source again. | It split a camera between two proxies in mid-call. |

Each of these was prompted by a failing test, and we chose among a few values by which passed, so the tests' own seeds flatter them. Over other seeds, on the last builds, `quick/many-bottlenecks` passes a half to two thirds,
and `mostly-walled` and `quick/long-loop` about five in six. Small changes elsewhere can turn them red.

## The final figures
Simulated unless marked. All but the first row and the real runs are from `2d11017`, one change before the last.

| | result |
| --- | --- |
| drawn days 7501-7524 | 17 held, 21 at rate |
| drawn days 7201-7224 | 10 held, 19 at rate |
| days 7401-7424 on real lines | 9 held, 21 at rate |
| daily call, seeds 1-3 | 100% served, p50 62.0-64.6 ms (62.7-64.8 before), upload 1.24-1.25 (1.22-1.23); it also passes with no caps |
| with 12 public members | 100% served at full rate |
| crossings 201-210 | 10 held |
| beggars, forgers, swallowers; 3 seeds each | 3, 3 and 2 exit 0 |
| the eleven agreed scenarios, seeds 1-3 | Nine pass all. `slow-tail` passes none: its worst pair is 96.3-98.0%. `rate-swing` passes one: phones play 97% just after the untold cut. |
| `rate-swing` settles in | 5.4-5.6 s, where we wanted 3 |
| chaos, 1,008 seeds from 900001 | 172 broken, 46 of them everyday ones, and 9 unavoidable; nothing wrong or late; least margin 0.49 ms |
| real `call-200`, one host of 32 cores | Exit 1, with 29 cores busy: 90.8% on time, rates cut to 304. `5a2bd2e`, with the old prices, fails there too: 94.1%. |
| real `call-200`, four hosts of 8 cores | Exit 1, with 7 cores of each busy: 33.8% on time. |
| real: a third of the daily call's people, on 12 hosts | Exit 1: 99.90% served at full rate, 8 pairs just under 98%, 0.105 of a core each. `d212eee`, beside it: 100%, and 0.064. |

Of the ten shortages in those 48 days that the nodes were told of, nine reach their rate. None of the six untold ones does: they reach 65 to 87% in the first sample.
The first form settled `rate-swing` at 200 peers in 3.3 s, by resting in the dip. We took the higher rate instead.
