# Three agreed scenarios fall short, and real runs miss on timing

**This is open, and not traced.**

| how it shows | test |
| --- | --- |
| In `daily-call` 4.9, 5.3 and 6.0% of the coded bytes are useless on seeds 9101 to 9103, where 5% are allowed. It kept every promise on those, but [one pair now starves](bug-lucky-runs.md) on 9103. At b8965d0 seed 9103 had 6.0% too. No mend has been tried. | `known.daily-call-waste` |
| In `slow-tail` the worst receiver misses over 1% of frames. At ab823ef it kept every promise on its own seed; it has since [broken promise 3](bug-slowed-relay-freezes.md) for a few pairs. | `known.slow-tail` |
| `rate-swing`, seed 1: phones play 97.5% in the 2 s after a grace, which breaks promise 3. | None in `./dev test` yet: it takes minutes of 14 cores. |
| With real processes, rates drift in `thin-bursty`, `cold` loses its first seconds, and two thin relays keep cameras under their ceiling. | `known.limits/cold-start` shows `cold` in virtual time: pictures take 1.3 s, where 0.6 would do. The simulator shows no drift, on seven seeds, on thinner lines or with stalls. So `known.thin-bursty` plays the real case, and only with `TIDEMESH_QUIET_CORES=1`. [The check](promises-check.md) has the figures, which are from before [targets rested](bug-restless-target.md). One run since showed no drift, but its machine was too busy for it to count. |

`storm` keeps every promise on seed 301 now, and recovers in 0.1 s.

Of 200 drawn meetings from seed 9200001, 39 break promise 3 or 4. So did 39 at b8965d0.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
