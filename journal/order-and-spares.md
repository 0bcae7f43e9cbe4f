# Two cheap ways to shorten the tail

**The problem.** With a deadline of 110 ms the daily call served 63% of its pairs, though 99.6% have a path that is short enough. At 150 ms, its slowest 1% of frames are those that were repaired.
Two changes of a line or two each were tried. All is simulated, on seed 1, in copies of the call with 200 members.

| | pairs served at 110 ms, % | at 150 ms: p99, ms | datagrams a second | upload per useful byte | with upload at 1.7 times demand: served, %; p99 |
| --- | --- | --- | --- | --- | --- |
| before | 63.5 | 119.2 | 3,179 | 1.282 | 99.75; 130.9 |
| **crowds first** | **79.5** | 119.5 | 3,175 | 1.279 | 99.98; 130.4 |
| earlier spares: `kScatter` 0.06, not 0.035 | 67.4 | 113.4 | 3,240 | 1.309 | 99.65; 128.3 |
| 0.1 | 69.4 | 110.8 | 3,335 | 1.343 | 99.90; 126.5 |
| crowds first, and 0.06 | 77.9 | 112.9 | 3,230 | 1.315 | |
| crowds first, and a wait that counts three times as much | | 117.0 | 3,193 | 1.295 | |

**Crowds first was kept.** When time is short, lone viewers take trunks of their own, and a gateway's copy waited at the source behind theirs. A trunk with eight or more dependents now has a lead of 20 ms in the source's queue, where the deadline is 130 ms or less.
It costs nothing: at 110 ms it took upload per useful byte from 1.71 to 1.63, since fewer viewers then flee to the source.
At 150 ms it gains nothing, and only shifts timings. Each of the other conditions that we tried shifted some simulated test under its floor:

| the lead is given | pairs served at 110 ms, %: seed 1 | seed 2 | tests that then failed |
| --- | --- | --- | --- |
| never | 64.1 | 56.9 | |
| always | 79.5 | | `quick/long-loop` |
| from ten trunks | 75.9 | 73.3 | `quick/rate-swing` |
| from sixteen | 72.6 | 71.0 | few were run |
| from ten, if the crowd has under 30 ms to spare | 74.2 | 69.6 | `quick/storm`, `quick/door-rush` |

These are of several commits. No failure was traced or shaken, so they may be those tests' chance, or a small harm. As committed, on a later commit and the fresh seed 3, with 5 s scored, the lead took **56.9 to 64.1%.**

**The goal of 90% is not met.** A fifth of the pairs have a floor of over 66 ms, and with the lead always on, a third of those are served. They take 15 to 18 ms more than their shortest path, and the viewer's clock takes 10 off the deadline.

**Earlier spares were not.** They do no harm when upload is scarce, since the price holds them back. But each millisecond costs 10 to 20 datagrams a second, which matter more, and they add nothing at 110 ms once crowds go first.
With 0.06 the whole daily call took 63.9 and 111.4 ms, and wasted 6.3% of its bytes from 15 to 19 s, where it is allowed 5%.

Even with no loss the copy's 99th percentile is 102.6 ms. So no amount of spares reaches 100.
