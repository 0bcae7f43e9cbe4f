# One estimator for a line

**Decision:** measure only the rate at which a standing queue is served. Make such a queue with short probes, fit a token bucket to their arrivals, and
settle whose any other queue is by sending less for a moment. [docs/rates.md](../docs/rates.md#what-a-line-carries) has the rules. This replaces [the gauges](gauges.md).

## The problem
With no cap, which is how users run it, the daily call served nobody: nodes offered 66% of their lines. On kernel networks a shaper's burst allowance fooled the trains,
and one upload in the house took a camera to zero. The gauges had one question, how much was too much, and three ways to be wrong about it that they never asked apart:
a bucket, a transfer and a stall.

## What we took from others
| from | taken | left |
| --- | --- | --- |
| BBR | the delivery rate as the one measure; draining to test a belief | gain cycling on real traffic: promise 4 counts every second that is over |
| GCC | padding in clusters, with arrivals reported by the receiver; the trend of delay | one receiver, and growth until a queue forms |
| Copa | a queue that does not empty when we send less is somebody else's | competing with that flow: relaying can move, so it should |
| SCReAM | a floor for the node's own media beside a loss-based flow | raising the delay target: the deadline is fixed |
| RFC 8382 | what flows have in common shows a shared bottleneck | its statistics: we know where the bottleneck is |

## The rivals
Both use the same watch on real traffic. **Load** sends no padding: a busy node raises its estimate by half every 250 ms until the first queue, as BBR starts, and then by 8% a second, as GCC goes on.
It is the commit "estimate: a rival that sends no probes, and grows with its load". **Probes** is what we kept. The third column is Probes with a straight line fitted, as to a plain packet train.
Simulated with no caps, three seeds each that were not used in development:

| | the gauges | Load | Probes, no knee | **Probes** |
| --- | --- | --- | --- | --- |
| `quick/daily-call`: pairs served | 0 | 69-82% | 99.6-100% | **99.9-100%** |
| rate, kbit/s | 245-272 | 400 | 400 | **400** |
| seconds over a line | 0 | 11-16 | 0 | **0** |
| `lines/thin-bursty`, 40 s: on time | 97.8-98.0% | 99.8-99.9% | 95.3-95.5% | **99.99-100%** |
| rate | 220-279 | 398-400 | 263-269 | **312-400** |
| seconds over a line | 36-58 | 24-71 | 249-299 | **0** |
| 24 lines halve for 20 s: on time | 97.0-98.0% | 93.4-95.1% | 97.5-97.6% | **97.3-97.5%** |
| rate | 209-210 | 262-283 | 277-280 | **277-284** |
| seconds over a line | 0 | 2-7 | 0 | **0** |

Load can find a limit only by passing it, with frames that then are late. It has the better rate on thin, bursty lines because it overruns them. So real traffic lowers an estimate, but only padding raises one.

Estimates over the true line, for 30 nodes of 0.8 to 40 Mbit/s, 20 s in, on three seeds:

| conditions | lowest | median | highest |
| --- | --- | --- | --- |
| stalls of up to 100 ms, once a second | 0.96 | 1.00 | 1.05 |
| 20 ms of jitter | 0.90 | 0.98-0.99 | 1.04 |
| loss in runs, stalls, hiccups and buckets of up to 64 KB | 0.96 | 1.00-1.01 | 1.13 |
| buffers of 10 ms, with 5 ms of jitter | 0.78, and one never measured | 0.94-0.95 | 1.05 |

## What went wrong
| mistake | how it showed | cure |
| --- | --- | --- |
| Waiting 200 ms, so that no stall could pass for a queue | a sudden shortage missed 7.3% of frames, not 5.2% | 60 ms, and tell a stall by its falling delay: 5.3% |
| At 60 ms, a probe's own queue passed for congestion | an idle line of 12 Mbit/s was cut to 132 kbit/s | the estimator is told of each probe |
| Pacing the next probes by that cut | it stayed there for 18 s | a cut is in doubt until a probe bears it out |
| "No loss reported" taken for no loss | a line of 2 Mbit/s was sent 8 times that, for good | a delay that was taken for a path is a queue again once loss shows |
| A queue just under the limit taken for a drained one | beside a transfer, the estimate was cut step by step to a tenth | it must be empty |
| The first strength announced was the starting guess | the next could follow only 10 s later: this was the slow ramp | the first measurement is announced promptly |
| Raising a policed line's estimate blindly after a cut | up to 1.3 times the line, for good, since 20% of loss came to seem usual | never after a cut |
| Trusting a downlink of 1.45 times the need to be enough | a phone in the daily call kept 31 Mbit/s full with 16 of video, and played 41% of some cameras | a line that stays full sheds until it drains: 99.3% |

Sending key frames at the line's whole rate, within 85% for the second, took about 1 ms off the median delay of `quick/daily-call` and 0.01 off its upload per useful byte.

## What it reached
- **The daily call with no caps** met every expectation on seeds 1, 12, 13 and 14. On seed 11 it kept every promise and served 99.99%, but 5.5% of bytes were useless, against a goal of 5%; with caps, 5.1%.
  On seed 1, an earlier version let two pairs of 23,960 play 97.9%.
- **On kernel networks** `upload`, `upload-bloated`, `upload-first`, `download-first`, `thin-bursty`, `control` and `faults` held. Uploads got 85% of a camera's line, which kept 400 kbit/s, and 94-96% of the others.
  `wifi` held once, and once played 99.79% where 99.8% is asked. Estimates of idle lines were within 3%. That was on cores a third busy. On cores over 90% busy none of nine cases held,
  and on cores mostly over 80% busy three of seven did. In that last run `upload-first` failed on quiet cores, with 97.8%, all lost in its first 8 s; we do not know why.
- **`rate-swing-200`** is unchanged: 282 and 252 kbit/s in its two shortages, against 280 and 254.
- **Chaos**, seeds 501-650: 119 of 147 held, before and after. With `--lines`, an earlier version held 78 of 146 against 68, and broke a cap in 6 against 13.

## What is not done
- **`cold` is not met.** It allows 0.6 s of frames to be lost, and members take about a second to join, caps or no caps: with caps it played 95.95%. In the simulator, 30 who start
  together have their cameras after 0.8-1.0 s with caps, 1.0-1.2 s without, and 1.1-1.2 s with the gauges. Their mean rate over the first 7 s went from 308-323 kbit/s to 389-400.
  On quiet cores it plays 96.4%: a pair's first frame comes 1.09 s after its camera's, on average. In the simulator, a newcomer has its first links at 0.2 s, waits in vain until 0.5 s for a witness to its NAT, as the others
  are as new as it is, and only then is announced. Links through NATs and subscriptions take the rest. Without that wait it would still be about 0.8 s. A target of 0 until somebody subscribes would pass the check, and show nobody a picture sooner.
- **It is not much smaller.** 81 tuned constants became 64, in about as many lines, though it now handles buckets, transfers and stalls.
- **`downlink_strain` stays.** It rations parity by a queue of 3 to 7 ms. We tried the estimator's median delay in its place, and then its mean, on downlinks of 1.6 to 2 times the need:
  86-90% and 87-95% of frames were on time, against 89-96%. Arrivals that are back to back show so short a queue better than delays do.
  `busy_period` and `last_mile` stay with it, as the clocks' bounds need them.
- A node that joins behind a running upload can cut its estimate to the floor of 86 kbit/s: two of three did, in one kernel run.
- Loss of a tenth in long runs, between two people, can still pass for a policer.
