# Viewers who all turn to the source

**Decision:** while many depend on its gateways, a source lets only a few lone viewers move to itself: as many as hold its uplink for 2 ms of each frame. That is about 4 on cable and 11 on fibre. Figures are simulated.

## The problem
Among 2,000 members two cameras of four fell to 100 kbit/s, with 93% of all upload idle. This is one of them, on 20 Mbit/s, in `size-beyond-2000` of the study of limits. It comes on at 5 s.

| second | trunks | of which lone | links | copies that it must send | rate that it can bear |
| --- | --- | --- | --- | --- | --- |
| 5.5 | 67 | 14 | 137 | 34 | 334 |
| 6.5 | 135 | 76 | 260 | 30 | 352 |
| 7.5 | 296 | 231 | 545 | 70 | 74 |

A region of 170 starts with five gateways or so, and their burst makes some frames late. A viewer who misses frames compares their real age with the source's quote, which is next to nothing, and moves there.
That makes the gateways later, so more viewers miss. No price stops it: a missed stream costs up to 97, and a trunk at an overloaded source about 13.

Under 20 ms of jitter the same happens among 200. A camera had 27 trunks for four regions, and their frames were 87 ms old at the median, against 56 with no lone ones.

## The rule
A source's quote says when it is crowded, so that lone viewers neither dial it nor overlook their next best move. It also refuses them, since quotes are half a second old.
Lone is up to three dependents. Only moves are limited, so nobody is left without a way. And a meeting in which few depend on gateways has no limit, since nobody is harmed there.

| pairs served, % | without | with |
| --- | --- | --- |
| `limits/jitter-beyond-20`, seeds 8301 to 8303 | 34 to 45, on other seeds | 54, 49, 59 |
| `limits/jitter-beyond-10`, the same | 98.8 to 99.6, on other seeds | 99.7, 99.2, 99.7 |
| the same, seed 8201 | 99.4 | 98.7 |
| `deadline-beyond-110`, seed 8201 | 71 | 76 |
| `quick/daily-call`, seed 8201 | 100 | 100 |

Among the 2,000, on seed 8301, every camera is at full rate from 7 s, after a dip to 285 kbit/s, and 99.9% of pairs are served. That seed was not played without the rule.
On seed 1 no camera was cut at all, and 90% were served where the study had 50. But that draft also sent to gateways first, and planned for `unseen_fall`. Control traffic was not compared with that of 600.

**The goals of 99.5% and 70% under jitter are missed.**

## Tried against jitter, and left out
At 20 ms, these are pairs served from 11 to 16 s of seed 1, where variants of the clock alone gave 39 to 45%. So five points are luck.

| | served |
| --- | --- |
| no lone viewer ever moves to a trunk | 53 |
| 4 ms for them | 47 |
| 2 ms, gateways sent to first, and the source's burst and jitter in its quote | 54 |
| one lone trunk, gateways first, and spares for twice the scatter | 50 |
| the same, for about half the scatter | 50 |
| no limit, and repair and spares plan for `unseen_fall` too | 38 |

| `jitter-beyond-10`, seed 8201 | served | on time | upload per useful byte |
| --- | --- | --- | --- |
| the rule alone | 98.7 | 99.84 | 1.43 |
| and planning for `unseen_fall` | 99.5 | 99.88 | 1.45 |
| that, and last requests earlier by the round trip's jitter | 99.5 | 99.88 | 1.46 |
| that, and in place of those, spares for 1.7 times the scatter | 99.3 | 99.89 | 1.47 |

**Planning for `unseen_fall` is a real trade.** In `quick/daily-call` it and the rule halve the frames that are missed, from 0.028 and 0.048% to 0.011 and 0.026%. But it costs 1.3% more upload, and took `daily-call`'s useless share to 5.06% from 15 to 26 s, where 5 is expected.
That call serves every pair as it is. To take it, add `clock.unseen_fall` to `route.uncertainty` in `Receiver::accept`.

## What stands in the way at 20 ms
- **Six in ten misses are of pairs whose typical frame is over 105 ms old.** A gateway has a frame after 59 ms, and its viewers after 92. Strong uplinks are 85% full, so only 14 of a gateway's 25 viewers get a symbol from it directly.
- **Nearly all the rest have no time to ask.** A round trip to the gateway takes 35 to 50 ms with its jitter, and the margin 14. They depend on spares, which are priced out. With 80 members and 20 cameras on the same lines, 96% are served.
- Some lone viewers now go to a gateway near the source, across an ocean, and lose their repair for it.
- The clock's doubts are 9 ms: 4.8 of uncertainty, 2.7 for a runaway, and 1.6 for probes that such jitter leaves inconclusive.

We would next give such viewers mixes, which cost one spare for all of their streams.

## Three more designs, none kept
Every frame was logged at every viewer of `jitter-beyond-20` and `deadline-beyond-110`, on seed 1 from 12 to 17 s. These are the frames of viewers on fast lines, by how old they were at the gateway:

| age at the gateway, ms | 20 ms of jitter: missed if sent directly; if relayed, % | share relayed | a deadline of 110 ms: the same | share relayed |
| --- | --- | --- | --- | --- |
| 50 to 60 | 1.1; 1.2 | 37% | 0.6; 1.0 | 60% |
| 60 to 70 | 1.3; 8 | 36% | 0.7; 6 | 52% |
| 70 to 80 | 1.7; 13 | 41% | 10; 67 | 18% |
| 80 to 90 | 2.6; 35 | 29% | | |

So far pairs need direct copies, and a relay costs them 19 ms under that jitter. But strong uplinks are 80 to 85% full, and spares and mixes take 0.31 to 0.35 bytes for each useful one. In London three streams in four are far ones.

| pairs served, % | 20 ms of jitter | 110 ms | a copy of half the size, 20 ms |
| --- | --- | --- | --- |
| as it is | 58.5 | 76.5 | 47 |
| **plan for the jitter:** `unseen_fall`, earlier last requests, and mixes that take longer | 56.7 | | 52 |
| the viewer's doubt and scatter in its slack | | | 45 |
| that, and direct copies by loss weight | | | 44 |
| **direct copies only for those with no time,** up to a load of 0.95 | 55.1, with the plan | 76.8 | 49 |
| **those copies first in the gateway's queue** | | 71.7 | 45 |

Five points are luck, so none gains. The second takes a sixth off the missed frames, but moves them from the worst pairs to the middling ones. At 10 ms, on seed 5, the first served 99.57% as did the code without it, for 2% more upload.

**What stands in the way is the strong uplinks.** Under that jitter 23% of the pairs are of phones or have a typical frame over 110 ms old, and nine in ten of the latter are unserved. At 110 ms even direct copies miss a tenth of the frames
between Los Angeles and London, which are an eighth of the pairs: 77 ms to the gateway and 17 from there, of the 100 that the clock leaves.

## Also seen
A source that joined the 2,000 just as its camera came on had 1,410 links for some seconds, where 290 is the limit. That was not traced.
