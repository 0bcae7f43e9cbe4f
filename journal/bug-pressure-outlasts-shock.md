# Pressure outlasted the shock that caused it

All figures are simulated.

**Found by** the suite: `overload/shock-75` played 98.9%, for 99%. It was taken for a regression, but 561f9996 misses too, on one timing of six. Whether it had also grown worse is not known: the means were 99.4% of six timings and 99.3% of three.

**Cause.** With no shock that call plays 99.8%. Its own short queues begin no [pressure](../docs/overload.md#pressure), but they were enough to keep one up. So spares stayed dear and moves were refused, 16 s after the hosts had recovered.

**Fix.** Pressure lasts only while the queue rises by over 0.85 units.

| on time, in three timings | `shock-75` | `shock-90` |
| --- | --- | --- |
| from 0.7 units, as it was | 99.2 to 99.4% | 98.7 to 98.8% |
| from 1 | 99.7% | 98.4 to 98.7% |
| it fades in 5 s, not 10 | 99.6 to 99.8% | 97.6 to 98.5% |
| loss weights count until it is half full | 99.2 to 99.4% | 98.4 to 98.6% |

**Test.** `call.overload/shock-75`. It shows this only on some timings.
