# Crowded probes, the clear way again, and a deaf encoder

**Only the policer and the mended load probe went into the program then;** the clear way and the quicker escapes [followed](clear-way.md). All are among the seven commits that end at d823dfb5. With the first three, 1,536 of 1,538 simulated tests passed: `quick/rate-swing` and `quick/cameras-together` did not.
With all of them `nasty/mostly-walled` had an unsteady rate, and the tests were not run to the end. All figures are simulated, and from before links could doze. "Now" means in those commits.

## What freezes

We played the 898 cheapest of 1,200 drawn meetings (510000 and `--lines` 520000, 600 each), so the largest are left out. 39 froze a pair for over 3 s, and 106 were `BROKEN`. Of 33 that we traced:

| cause | seeds |
| --- | --- |
| a transfer, mostly older than a link and on the way back | 19 |
| probes that are slow or never tell: only thin peers, 20 ms of jitter, or a shallow buffer | 8 |
| thin or walled meetings with no relay that is quick enough | 3 |
| no link at all, after a move or with the door gone | 2 |
| a wrong wall clock that counts as a witness | 1 |

With the next two sections, 24 of the first 34 such seeds still froze. Those are the seeds that we studied.

## The call's own burst is no failure

**The problem.** In `overload/parity-fills-downlink` a viewer's [load probes](standing-queues.md) failed every other time, since its own cameras had not drained. Each failure doubled the pause, and called for one more pass.

**The rule.** If a node's own datagrams come at their peak rate until the last timing, they may be the queue. Such a probe neither fails nor is tallied. That explained 177 of 179 failures on idle lines.

| 60 viewers who join a crowded call on clumped lines | median wait | longest |
| --- | --- | --- |
| before | 6 s | 24 s |
| that rule, and a lighter load may be telling | 5 to 6 s | 22 s |
| and a repeat that tells by itself counts as a pass | 5 s | 9 s |

The scenario then held on seeds 1 to 5, with worst pairs of 98.1 to 98.9%. The frames in flight at its shock cost about 1% whatever is done.

## The clear way, second try

[The first](transfers-first.md) took a download for gone once floors had taken it in. Now most links must keep meeting their floors, and after a break of 1.5 s only another conclusive probe makes a direction clear again.
The low end is the quickest recent timing less half of the quickest round trip and 5 ms. A wide range is also cut to what earlier timings prove.
No frame could have been late in 100 meetings each of `--queues`, `--still-queues`, `--late-queues` and `--clocks`. The first try passed about as many, so that is modest evidence.

**Two older holes,** both in `--lines` 520509: a still queue on 300 Mbit/s under 20 ms of jitter.
The charge for an untested line went by the lowest round trip ever, which was from before the queue (a margin of -16 ms). It now goes by those since the probe.
And with our changes' timing, seven repeats passed by luck there, and 84 frames were played up to 34 ms late. The mean rise was 0.5 ms, against 1.6 or more at 29 other such nodes.
A tally now needs a repeat for each 16 ms at stake. That makes such luck rarer, not impossible, and we did not measure by how much.

## An encoder that ignores its target

Its frames of 33 KB cost relays more than their bytes. The last mend also had a fault: one refusal cut the tolerance to 1.19, so an encoder that was a fifth over was refused for as long as a shortage lasted.
The allowance now falls with the share that is refused. On the test's seed and the next three, the lowest target is 90, 93, 104 and 104% of the fair run's, where 85% is asked.

## Leaving a slow path

| `quick/slow-tail`, `recovery_s` | seed 1 | 801 | 802 | 803 |
| --- | --- | --- | --- | --- |
| 5079439 | 1.2 | 10.7 | 1.7 | 1.9 |
| before | 2.8 | 14.3 | 3.1 | 3.5 |
| late frames count as missed, vital moves as escapes, and a node's own queue excuses no path | 3.1 | 1.8 | 3.0 | 1.2 |
| and near misses, and lateness always fades in 2.5 s | 2.0 | | 1.2 | 2.1 |
| that, but it fades quickly only where no queue has stood | 2.0 | | 3.4 | 2.6 |

The quick fade everywhere took `shock-90` from 99.1 to 96.7% on time, and failed `shock-75` on two seeds of three. The last row cost `shock-90` about half a point.

After 20 of 80 relays crashed, a ninth of all routes avoided an honest gateway for 30 s. With 6 s for a verdict in such an upheaval they were gone 16 s after the crash, but no more frames were played: 98.4% against 98.5%.

On seeds 801 to 803, with the first three commits, `small-call` and the quick `daily-call`, `churn`, `shared-relays` and `uneven-call` were within 0.02 points on time of 5079439, or better.

## A bottleneck at 90%: no gain

Half the surcharge gave `start-90` 0.1 to 0.9 points on three seeds, and cost `shock-90` its full rate on two of three. Holding escapes and blame back under pressure gave nothing. Neither was committed.
On seed 901 the healthy call takes 98% of its busiest host, not 90%.
