# Which detectors the governor has made redundant

**The problem.** [The governor](governor.md) came on top of older rules that each noticed an overload in its own way. We turned them off one at a time. All figures are simulated, on seeds 11 to 14 unless others are named.

| rule | scenario | with it | without | |
| --- | --- | --- | --- | --- |
| The watchdog leaves a gateway whose round trip has grown. | `lines/download-slow-relay`: longest freeze, s | 0.9, 1.2, 0.4, 0.5 | 2.4, 1.2, 1.1, 0.5 | kept |
| | `quick/slow-tail`: pairs served | 95, 96, 95% | 89, 90, 90% | |
| It leaves none if most gateways are slow. | `lines/download-slow-relay` | 0.9, 1.2, 0.4, 0.5 | 0.5, 0.5, 0.4, 0.4 | kept |
| | `overload/shock-75`: on time | 99.85, 99.84, 99.90% | 99.57, 99.78, 99.68% | |
| Nobody moves or hands over while a large cut of rates is on its way. | `quick/rate-swing`, seed 1: on time | 99.27% | 99.24% | **moves are no longer held** |
| | `quick/cameras-together`, seeds 1, 11, 12 | 99.86, 99.89, 99.42% | 99.86, 99.89, 99.37% | |
| | `nasty/mostly-walled`, seeds 1, 11 to 13: kbit/s | 244, 255, 281, 279 | 240, 245, 286, 287 | |
| A move waits for room on the downlink. | `overload/moves-fill-downlink` | 99.40, 99.52, 99.41% | 99.31, 99.27, 99.45% | kept |

**Slow gateways.** We let the watchdog ask the governor whether all are late, and no longer count for itself (the commit "route: ask the governor whether all gateways are slow"). That kept the short freezes of the third row, and `shock-75` played 99.68, 99.81 and 99.72%.
But the two do not know the same thing. A viewer whose own downlink is short finds all its gateways slow while nobody else is late. In `outages/padding-beside-thin-cameras` the cameras' rate then fell from 283 to 232 and 241 kbit/s, on two seeds of six. So it was taken back.

**Cuts.** We also tried to delete the whole notion of a cut on its way, which holds handovers and forgets misses too. `quick/rate-swing`, `limits/untold-shrink`, `quick/many-bottlenecks` and `narrow-crossing` showed no consistent change on one or two seeds.
But chaos seed 9 then had an unsteady rate, as had 26 of 40 other seeds of its scenario, against 20. So only the hold on moves is gone.

The six files that choose an upstream are still six. [The allowance for false verdicts](false-verdicts.md) was not tried, since only real processes show what it is for.

## A slowed line kept its loss weights at 1

In `quick/slow-tail` a relay whose last mile grows by 48 ms takes that for an overflowing queue, for over 2 s. Its misses were forgotten meanwhile, so it bought no spares just when it had no time left to ask.
They now count once the others have said that they are prompt. In `lines/download-failover` that took on time from 99.2, 96.0, 97.2 and 97.8% to 99.2, 96.0, 97.8 and 98.7%, and it changed nothing in `shock-75` or on time in `parity-fills-downlink`.

## A bottleneck at 90%

Three other surcharges on spares, from 1.5 to 6 times and from 3 to 24 more in a burst, each played 0.2 to 1 point less of `start-90` on two seeds.
What is missed there is steady, and not an echo of the start: far pairs, which have no time to ask, and whose spares do not fit. Only fewer datagrams for the same call would make room.
