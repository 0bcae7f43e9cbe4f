# A link that lost half was taken for a full one, and a full one for a link that loses

**How it showed.** Since [heavy loss is believed](bug-shallow-lines-overrun.md), the cameras of `limits/half-lost` fell to 189 kbit/s. And in chaos seed 700007 a line that had shrunk untold was still offered eight times its rate, 11 s later.

| cause | fix | test, in `LineEstimator` |
| --- | --- | --- |
| No heavy loss was ever put down to the link, and probes cannot measure through it. | A bad link loses both ways alike. If a cut does not lessen such a loss, a rate that was told or measured is put back. A first guess is not. | `HeavyLossBothWays*`, `ButAGuess*`, and `limits/half-lost` |
| In 700007 the first cut left the load above the line. The loss that stayed was taken for the link's own, although a queue stood. | Loss behind a queue must outlast two cuts. | `LossBehindAShortQueue*` |
| Beside a high usual loss, no excess could stand out in 200 datagrams. So that verdict lasted. | Above 20%, a whole second's samples count, and the margin is a share of what used to arrive. | `AnOverflowStillShows*` |
| A cut took most of a heavy loss away, and the little that stayed put the old estimate back. | The worst loss of the whole drain decides. | `ALossThatACutHasLessened*` |
| A full line's losses are reported in bursts, and each lull began the 2 s again. | A lull of under half a second does not. | `LossThatIsReportedInBursts*` |

| fresh seeds, from 13000001 | before | after |
| --- | --- | --- |
| `limits/half-lost`, 30 seeds: under 390 kbit/s | 30 | 1 |
| `limits/shallow-lines`, 60 seeds: with a breach, and breaches in all | 38, 389 | 21, 142 |
| `limits/jittery-policer`, 30 seeds: the same | 13, 52 | 12, 44 |
| 87 small chaos seeds with shallow buffers or heavy loss: broken | 13 | 10 |

**Cost.** In those 87 the mean rate fell from 417 to 411 kbit/s, and in two of them by a third.

**Tried.** Putting a first guess back too, or any estimate after two cuts, brought the tenfold overruns back: where peers' lines overflow as well, loss is heavy both ways.

**Still open.** Heavy loss on the way out alone, or before a line with no cap is measured, still keeps a rate low: `known.half-lost-one-way`.
A cap or a guess that is far above a thin, shallow line is still used for the 2 s that loss takes to count, when the load first comes: `known.limits/shallow-lines`. In `chaos --lines --seed 13000133` that was 27 times the line.

**Found by** the restorer of the eased tests.
