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

## The rules in detail

As they stood when [the manual](../docs/rates.md) was shortened.

A node needs no flag. It starts at about 3 Mbit/s, measures its uplink in about half a second, uses up to 85% of the line (82% of what it measured, and the rest is for probes and error), and remembers the figure for its next call on that network.
A cap is believed until the line proves smaller, and 92% of what was measured is then used, in the next run and under another cap too, until probes find more. A node with a cap first looks at its line with probes that double from 4 KB, and sends no more than 3 Mbit/s, and then half of what they have shown, until they agree with the cap. `tidemesh status` shows the result under `Line`, and the page in *Health*.

There is one measure: **the rate at which a standing queue is served.** It is the same for a plain line and for a token bucket, and needs no common clock.

```
arrival                        ,•'     A probe is a burst of padding, dealt to neighbours on five lines, who report
time                      ,•'          when each datagram came. The fit is
                     ,•'
                ,•'                        arrival = lane's intercept + max(0, bytes - burst) / rate
 • • • • • • •'   slope = 1 / rate
 └───────────┴──────────────► bytes    Its residuals give the rate's standard error. A probe is lengthened
     burst                             until that is under 5%, which takes a queue of about 20 ms.
```

A member who announces under 250 kbit/s, or is over 450 ms away there and back, is sent no probe while there is any other.
A shallow buffer holds no such queue. Once a probe has overflowed it, a shorter one counts, but never for more than the line has been.

Measurements that agree are merged by their errors. A surprising one counts only when a second bears it out; of two that are both higher but disagree, the lower counts. A probe of half the length checks for growth:
once a second while the line is worse than it has been, and otherwise ever more rarely, down to twice a minute. A node that uses under half of its line, or shares it with a transfer, checks every 3.5 s that it has not shrunk, with 4 KB or 21 ms of its load.

**Behind a token bucket** a probe begins by using up the tokens, which the node reckons from the bucket's depth and what it has sent since a queue last stood. Checks for shrinking then come every 7 s.
If a line has fallen so far that the node's own camera leaves no room for that, the node sends a third less for a second, and then probes. It repeats that, every 5 to 30 s, only behind a shallow bucket.
Where a bucket has no buffer behind it, two probes that empty it show how fast it fills. A line that has never let more than a few datagrams through at once is taken to hold 10 ms.

**Probes count against the cap, and against the line.** A probe waits for room in the last second, and what follows it waits if that second would hold too much. So does the next run, if the node restarts meanwhile. But a bucket that holds about a second cannot be emptied within
the line's rate. So probes may overfill a line, though never a cap, for 6 to 8 s after the node starts or sees a large fall. Later they do so only if the line has been better, after 30 s more and then ever more rarely, down to every 2 minutes.
After a fall to under half of a measured rate they keep within that rate, since the line may be back, or may never have fallen. If more passes than the fallen line could carry, it is restored.

**Real traffic is watched all the time.** A node's links share only its own line, so the delay that three quarters of them have in common is its queue.
When 14 ms has stood for 60 ms and is not falling, the estimate is cut to what got through:

    delivered = sent × (1 − loss) / (1 + growth of the queue)

The node then sends half of that, and sees what the queue does.

| the queue | so it was | and the node |
| --- | --- | --- |
| empties | its own | keeps the cut, and refines it with a probe |
| stays, and moves | somebody's transfer | restores the estimate, offers a quarter of the line, and reports the queue, so that relaying moves elsewhere. Its own camera and speech keep four times the camera's rate, at full pace. |
| stays perfectly still, or is the same both ways | a longer path | restores the estimate |

A stall shows as a queue that is already falling, and cuts nothing. Loss without a queue must last 2 s, lulls of half a second aside, and is put to the same test. A quarter or more need last only 250 ms if the estimate is a guess or an earlier cut. What a long probe loses does not count. A quarter or more that is lost both ways alike is a bad link, and a rate that was told or measured is restored.
Any other loss of that size must outlast two cuts, and only a probe then restores the estimate. Loss behind a short queue must outlast two cuts too.

**The downlink** has the same estimator, with 30 ms for 500 ms. If its datagrams do not come back to back, the queue may be its senders', and must stand for 0.8 s more. It is taken to be ample until then, and what arrives meanwhile is its rate. While it is short, the node asks its
neighbours for a burst about once a second, of at most 60 ms and 3.5% of the line, and takes everything back when two arrive faster than the estimate allows. A shaper's burst allowance looks the same.
Once that has misled it, the node instead has the line padded to a fifth over its estimate until a short queue stands, and then rests. If no queue comes, the line has grown, which shows within about 4 s. Nothing is asked for again while the downlink has been busy for 20 ms on end: it is probably in the queue.

What it does not do well:
- A policer, which drops without queueing, is found by loss and by probes that find its bucket empty. That takes several seconds, and it can then still be overrun by up to a tenth, which is [a bug](bug-overrun-lines.md).
- A line that grows behind a deep bucket, and has never been better, is found only while a second has room for the bucket.
- An estimate is off by up to 3%, or 6% behind a token bucket.
- Lines over 300 Mbit/s count as 300.
- About one stall in a thousand is taken for a transfer, and the node offers less for 3 s.
