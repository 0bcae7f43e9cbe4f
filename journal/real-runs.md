# Runs on real processes

Every run of 200 peers or more that we made up to 1148763, in order, the bad and the invalid ones too. [Later ones](target.md#the-final-figures) did worse, and
not all of them were written down. In one, 600 peers on 12 slower machines, one of them full, played 94.8% of frames with their rates cut, so no pair was served. How the lab works is in [real-lab.md](real-lab.md).

The hosts were virtual machines with 8 cores and 32 GB, at a 1,500-byte MTU, joined by tunnels that use those same cores. Their
processors differed by up to a factor of two. A few times a minute the tunnel between two hosts stalled, for up to a second. The nodes
felt that as loss that no scenario asked for. All runs used seed 1. `cores` is the range of the hosts' busy cores, the lab's included.
No run had a wrong or misordered frame or an unreported miss. One, marked below, breached a cap.

## First tries: `call-200.toml`, about 50 peers to a slow host
| commit | hosts, length | change | lag ms | cores | on time | late frames | cores a node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a1fcd9d | 4, 35 s | | 76, not valid | 6.1-7.2 | 24.8% | 462 | 0.080 |
| a1fcd9d | 4, 18 s | under a profiler | 12-115, not valid | 6.3-7.5 | not kept | | |
| dfcefbe | 4, 20 s | twice the switch threads | 5-110, not valid | 6.7-7.5 | 42.0% | 691 | 0.084 |
| dfcefbe | 2 of 4, 20 s | two hosts never started: a fault in the lab | 1-3 | 3.4-6.0 | 99.96% | 0 | 0.061 |
| 2ecb08d | 8, 20 s | regions split, lab in real time | up to 23 or more, not valid | to 6.3 | 92.7% | 0 | 0.089 |
| 2ecb08d | 8, 20 s | regions split | 2-41, not valid | 3.6-5.2 | 90.6% | 0 | 0.090 |
| 2ecb08d | 4, 20 s | `--batch-ms 4`, lab in real time | 1-3 | 4.8-6.5 | 41.1% | 0 | 0.066 |

The simulator gave 99.97% for the first of these. The last one was the clue: the lab kept time, there was CPU to spare, and still no
uplink carried more than two thirds of its cap. **The pacer let a node make up for only 3 ms of lateness**, so one that woke every
4.5 ms lost a third of its upload. Parity then grew to 58% of the symbols that it protected, and the call never recovered. The simulator
had always woken nodes on time. With `--wake-ms 4` it collapsed too, to 57.8%.

So the simulator learnt to make daemons wait for a core (`--stall-ms`), and we tried three pacers on `quick/daily-call.toml`, waking every 2 ms:

| a node may catch up on | on time, no waiting | on time, waits that average 2 ms |
| --- | --- | --- |
| 3 ms | 99.73% | 78.2% |
| **10 ms** | **99.87%** | **98.8%** |
| the time since it last woke, from 3 to 10 ms | 99.50% | 98.1% |

We expected the third to win, since it never bursts without a reason. The plain constant did.

The late frames came while the lab itself held datagrams for up to 110 ms in one direction. A link that opens at such a time takes that
for a clock offset. Young links have since been trusted less, and no later run without a flood played a frame late, valid or not.

## 600 and 1,000 peers on 12 hosts
Each real run is followed by the simulator's figures for the same commit, where we have them. *Calibrated* is `--wake-ms 2 --stall-ms 0.5`.

| scenario | commit | lag ms | cores | on time | served | watchable | p50 / p99 ms | upload per useful | useless | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **daily-call**, 25 s | 76f185a | 3.9 | 2.8-4.6 | 99.925% | 99.74% | 97.7% | 67.9 / 123.5 | 1.225 | 7.0% | 3: three speech pairs |
| simulated | | | | 99.966% | 99.93% | 98.9% | 64.5 / 119.5 | 1.224 | 6.0% | none |
| with `--wake-ms 2` | | | | 99.949% | 99.89% | 98.5% | 66.6 / 121.8 | 1.226 | 6.2% | |
| calibrated | | | | 99.930% | 99.73% | 97.9% | 68.0 / 123.4 | 1.232 | 6.6% | 3: four speech pairs |
| with `--stall-ms 1` | | | | 99.876% | 99.01% | 96.6% | 70.0 / 125.1 | 1.239 | 7.1% | 3 |
| **storm** | 76f185a | 1.5 | 3.4-4.8 | 99.45% | 93.1% | 93.2% | 68.9 / 135.2 | 1.270 | 8.9% | 2: 346 late frames; 3 |
| **rate-swing** | 76f185a | 1.7 | 3.6-4.7 | 91.1% | 10.1% | 67.8% | 68.7 / miss | 1.333 | 9.4% | 3, 4; one node never played |
| **thousand** | 76f185a | 11.6, not valid | 2.7-7.6 | 55.8% | 8.1% | 17.6% | 126 / miss | 1.962 | 26% | 3, 4; one host's clock was 343 ms out |
| **rate-swing**, 17 s | 59f4ef7 | 4.7 | | 99.48% | 99.28% | 98.6% | 59.6 / 119.1 | 1.197 | 4.9% | three nodes had no links |
| **thousand** | 59f4ef7 | 11.1, not valid | 6.3-7.6 | 46.7% | 7.4% | 16.5% | miss | 2.208 | 36% | 3, 4 |
| **storm** | 29cc78e | 4.7 | 3.5-4.7 | 99.49% | 93.7% | 93.7% | 69.3 / 132.2 | 1.289 | 10.9% | 2: 86 late frames; 3 |
| **storm** | 445ccbd | 3.8 | 3.4-4.9 | 99.57% | 95.6% | 93.2% | 68.9 / 132.4 | 1.243 | 7.6% | 3: 471 pairs |
| simulated | | | | 99.71% | 97.8% | 95.9% | 65.5 / 127.6 | 1.234 | 6.8% | 3: 33 pairs |
| calibrated | | | | 99.55% | 94.3% | 92.8% | 68.7 / 132.2 | 1.245 | 7.5% | 3: 692 pairs |
| **daily-call** | 445ccbd | 4.5 | 3.2-5.2 | 99.853% | 99.90% | 96.5% | 68.1 / 126.4 | 1.214 | 6.1% | 3: 39 pairs |
| simulated | | | | 99.944% | 99.98% | 98.2% | 64.6 / 121.6 | 1.199 | 4.8% | 3 |
| calibrated | | | | 99.909% | 99.93% | 97.1% | 67.9 / 124.2 | 1.212 | 5.7% | 3: 15 pairs |
| **daily-call**, a host cut off and one killed | 445ccbd | 3.7 | 3.2-5.4 | 99.83% | 98.97% | 96.2% | 67.6 / 127.0 | 1.224 | 6.5% | 3: 20 pairs; recovery took 4 s |
| **thousand**, `--batch-ms 5` | 79b961a | 9.7 | 5.2-7.7 | 78.8% | 27.7% | 42.3% | 92.8 / miss | 1.593 | 22% | 3 |
| calibrated, at 445ccbd | | | | 99.88% | 99.67% | 96.2% | 69.4 / 127.3 | 1.226 | 6.2% | 3: 126 pairs |
| **rate-swing** | 79b961a | 5.7 | 2.9-6.1 | 98.60% | 85.5% | 89.3% | 65.9 / miss | 1.363 | 13.7% | 3: 10 pairs |

A node took 0.044 to 0.052 of a core on average in these runs, the busiest 0.10 to 0.13, and none over 21 MB. A host used 0.5 to 0.9 GB in all.
The first host, which holds the record, used 1.0 to 3.2 GB. No datagram was dropped by a switch, and none was lost between hosts except in
the cut. The last rate-swing settled within 4.7 s of every change, at 234 and 215 kbit/s in its two dips.

### What differed from the simulator, and why
- **Four milliseconds and 0.04 points.** A real daemon wakes every 2 ms and then waits for a core. We fitted `--stall-ms` to the first daily
  call. The fit then predicted the storm and the second daily call to within 0.2 ms at the median and 2.2 ms at the 99th percentile. The
  rest of the gap in that daily call is four seconds with 1,800 to 6,500 misses in place of 700, which look like the tunnels' stalls.
- **Nodes that fell silent for ever**, one to three in 600. A host that loses its core between stamping a datagram and sending it looks like
  a queue. On a nearly idle link the gauge then took what little was being sent for all that the link could carry: 83 kbit/s of 25,000. At that
  pace knocks crowded out keep-alives, every link lapsed, and without links nothing could measure the uplink again. The simulator learnt
  `--hiccup-ms`. At 100 it left 17 nodes without links in four runs. Now one reading cannot cut an idle link below a fifth, and the mesh's
  senders take turns, and it leaves none. That second fault needed no hiccup: with uplinks of 100 to 600 kbit/s in the daily call, 23 and 29
  of 60 such peers had no link at 16 s, and now all have.
  Under 100 kbit/s the mesh also kept subscriptions from ever leaving, so those two take turns as well: in a 200-peer call with uplinks of
  64 to 250 kbit/s, 9 of 20 such peers lacked streams at 8 s, and now none does.
- **Speech to far, slow peers played 96 to 98%.** Distributors reckoned that a repair would just fit, and sent no spare. A speech frame is one
  symbol, so its loss is noticed later than a video frame's. With 10 ms allowed for that, the worst pair in the calibrated `call-200.toml`
  went from 98.8% to 99.8%. Believing the subscriber's own account of its delay instead changed nothing (98.8%).
- **The storms' late frames were the lab's own fault**: see [real-lab.md](real-lab.md#mistakes-that-the-runs-found-in-the-lab-itself).
- **1,000 peers do not fit on twelve such hosts.** Where a host is over about 85% busy, its nodes wait, frames come late, repair adds load,
  and the region does not recover. The overlay answers to a full uplink but not to a full processor. So `thousand.toml` is shown to work
  only in the simulator.

### Cutting off one machine and killing another
The cut lasted from 22.9 to 29.0 s and took 48 peers. Both sides played on. In the two seconds after it healed the lowest target fell to
260 kbit/s, and the worst receivers played 95% just after the grace. The kill came at 42.8 s and took 52 peers. It did not show in the
others' misses, and left no process behind.

## The tuned overlay

All at 8a06cd3, or at f9adc87 where marked †, which differs only in how rates recover. A region to a host. The three runs of each 200-peer scenario were side by side
on separate hosts. None played a wrong, misordered or late frame, or breached a cap. The simulator's figures are for its default settings.

| scenario | lag ms | cores | on time | served | watchable | p50 / p99 ms | upload per useful | useless | broken promises | missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **daily-call** | 4.8 | 3.4-5.3 | 99.937% | 100% | 98.12% | 67.8 / 123.8 | 1.224 | 6.9% | none | useless |
| again | 4.3 | 3.4-5.2 | 99.941% | 100% | 98.06% | 68.0 / 123.5 | 1.226 | 7.0% | none | useless |
| again | 4.3 | 3.5-5.3 | 99.927% | 99.996% | 97.99% | 68.0 / 124.1 | 1.230 | 7.3% | 3: one pair at 97.92% | useless, watchable |
| simulated | | | 99.968% | 100% | 98.91% | 64.2 / 120.2 | 1.197 | 4.7% | none | |
| a host cut off for 6 s, and one killed † | 4.9 | 3.5-5.1 | 99.917% | 99.996% | 97.93% | 67.4 / 123.5 | 1.242 | 7.9% | none | useless, watchable |
| **storm** | 4.3 | 3.7-6.0 | 99.742% | 99.88% | 96.06% | 68.9 / 128.2 | 1.266 | 9.4% | none | recovery, 1.7 s |
| simulated | | | 99.845% | 99.98% | 97.97% | 64.9 / 123.7 | 1.223 | 6.2% | 3 | |
| **rate-swing** † | 5.9 | 3.3-5.1 | 98.40% | 74.3% | 89.3% | 66.7 / miss | 1.289 | 8.8% | 3: 92 slow recoveries | worst receiver |
| simulated | | | 98.89% | 98.3% | 91.5% | 62.9 / miss | 1.269 | 7.4% | 3 | settling, 6.2 s |
| **thousand** † | 12.3, not valid | 6.8-7.6 | 39.5% | 3.2% | 7.2% | miss | 2.566 | 39% | 3, 4 | nearly all |
| simulated | | | 99.957% | 100% | 98.52% | 65.8 / 123.7 | 1.207 | 4.9% | none | |
| **call-200** | 1.3 | 3.0-4.7 | 99.960% | 100% | 98.56% | 61.5 / 125.6 | 1.193 | 4.6% | none | p99 |
| again | 1.3 | 3.2-4.4 | 99.967% | 100% | 98.85% | 61.5 / 126.0 | 1.192 | 4.5% | none | p99 |
| again | 1.3 | 3.6-3.9 | 99.961% | 100% | 98.58% | 61.5 / 126.9 | 1.193 | 4.5% | none | p99 |
| simulated | | | 99.975% | 99.96% | 99.09% | 58.3 / 120.0 | 1.193 | 4.4% | none | |
| **storm-200** | 1.0 | 2.3-3.5 | 99.809% | 100% | 98.51% | 50.8 / 106.0 | 1.201 | 3.9% | none | recovery, 1.7 s |
| again | 1.0 | 2.3-3.1 | 99.867% | 100% | 98.94% | 50.4 / 104.3 | 1.196 | 3.5% | none | |
| again | 1.2 | 2.7-3.0 | 99.857% | 100% | 98.86% | 50.6 / 104.9 | 1.194 | 3.4% | none | |
| simulated | | | 99.879% | 100% | 99.07% | 48.1 / 101.0 | 1.197 | 3.5% | none | |
| **rate-swing-200** † | 4.9 | 2.8-4.0 | 98.83% | 97.8% | 91.5% | 61.1 / miss | 1.247 | 6.6% | 3: two slow recoveries, at 97.9% | |

In the daily call a node took 0.052 to 0.053 of a core, the busiest 0.12, and none over 18 MB. The first storm-200 also had a tunnel stall for a second.

**The simulator does not explain the useless bytes on 12 hosts.** Calibrated, shortly before this commit, it gave the real on-time share and delay, but 5.1%
useless against 7%. On 4 hosts, with a quarter of the lag, real and simulated agree. We suspect that stalls make viewers bid for parity, and have not checked.

## With guardians

At e2082f5, on one 32-core host, one run after another. All seven exit 0.

| scenario | lag ms | on time | served | watchable | p50 / p99 ms | upload per useful | useless | cores a peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **call-200** | 6.8 | 99.982% | 100% | 99.25% | 61.1 / 110.2 | 1.206 | 4.9% | 0.062 |
| again | 6.5 | 99.982% | 100% | 99.28% | 61.2 / 111.8 | 1.203 | 4.7% | 0.058 |
| again | 6.2 | 99.981% | 100% | 99.19% | 61.2 / 110.9 | 1.203 | 4.7% | 0.057 |
| simulated | | 99.991% | 100% | 99.62% | 57.4 / 107.7 | 1.198 | 4.3% | |
| **storm-200** | 5.9 | 99.946% | 100% | 99.06% | 48.5 / 100.6 | 1.198 | 3.7% | 0.044 |
| again | 5.9 | 99.953% | 100% | 99.24% | 48.7 / 100.4 | 1.197 | 3.6% | 0.044 |
| again | 5.8 | 99.948% | 100% | 99.16% | 48.7 / 100.8 | 1.198 | 3.7% | 0.043 |
| **rate-swing-200** | 6.9 | 99.374% | 100% | 95.68% | 61.1 / 135.6 | 1.277 | 8.8% | 0.057 |

**On 8-core hosts that were nearly full, it went badly.** These were slower machines than before: a node took up to 0.09 of a core, and the busiest hosts 7 of their 8. "Before" is 1de9a27, on the same hosts.

| hosts | scenario | code | on time | lowest rate | |
| --- | --- | --- | --- | --- | --- |
| 12 | daily-call | 0935ffa, the first with guardians | 93.5% | 148 | |
| | storm | the same | 94.2% | 188 | |
| | rate-swing | the same | 78.7% | 118 | one breach of a cap, not traced |
| | thousand | the same | 0.1% | 100 | not valid |
| 4 | call-200, 26 to 30 s | before | 99.93%, 99.90% | 400 | |
| | | guardians, and no [gauge of the processor](late-nodes.md) | 87.0%, 83.0%, 99.95% | 400 | |
| | | the same, with the pacer's old burst | 81.4% | 400 | |
| | | the same, with no guardians | 99.94% | 400 | |
| | | the same, guarding only those who cannot ask | 99.98% | 400 | |
| | | guardians and the gauge | 96.5% | 327 | |
| | | and guardians yield to a late processor | 97.5%, 99.6% | 342, 332 | |
| 2 sets of 4 | call-200, 28 s | before | 96.2%, 98.7% | 400 | |
| | | as the last, with the gauge at 9 ms rather than 5 | 94.1%, 84.3% | 279, 304 | three variations were no better: 71 to 92% |
| 12 | daily-call | b78a635 | 88.1%, 96.2%, 95.8% | 177, 184, 193 | none valid: lag 11 ms |
| | | before | 79.6% | 388 | not valid |

Four more runs of `call-200` with the cores limited to five or six played 58 to 98%. So a host at its limit is a cliff, and guardians move it closer, by about a tenth more work where half the meeting are wards.
After the third set of hosts, parity was made to yield to a late processor too, and bids for the tail were all but dropped ([parity-budget](parity-budget.md)). On one host with just enough cores for 100 peers, five runs of five
then played 99.97% or more. Whether the present code matches the old on hosts that can only just keep up was not settled, and 600 real processes have no valid run on it.

## 600 again, on hosts at their limit
`daily-call.toml` on twelve 8-core EPYC machines at a 1,500-byte MTU. Each commit had a fresh set of hosts, and their speed varies. All six runs were valid, and **all exit 1**.
None played a late frame.

| commit | run | lag ms | cores busy, of 8 | on time | lowest rate | p50 ms | changes of route, a node and second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3f5c338 | 60 s | 7.6 | 6.3-7.1 | 29.5% | 82 | missed | |
| | 24 s, with a profiler on one host | 7.9 | 6.5-7.4 | 10.8% | 86 | missed | 50 |
| just before 8e23277 | 30 s | 3.9 | 4.2-6.3 | 99.74% | 339 | 66 | 0.4 |
| 9f29b8e | 60 s | 4.0 | 5.2-6.7 | 94.8% | 214 | 67 | 1.8 |
| | 60 s, `--batch-ms 4` | 3.3 | 5.1-6.7 | 94.8% | 247 | 73 | 1.9 |
| | 60 s, one host cut off for 6 s and another killed | 3.4 | 4.7-6.7 | 95.8% | 198 | 65 | 2.0 |

The first two were [a storm of false verdicts](false-verdicts.md), which is mended. In the third, rates were cut from 9 to 21 s, and then the hosts carried full rate.
The last three show a fault that was [mended later, in part](late-nodes.md#a-load-that-comes-back). Those hosts could not carry full rate, and the meeting swung with a period of 25 s: the [ceiling](late-nodes.md) cut rates to
150-250 kbit/s, where over 99% of frames were played, then lifted, and for four seconds a fifth to two fifths were missed. A ceiling that has had to come back should rise far more slowly the next time, as a target does.
Between the last two sets, the threshold for an overrun was also lowered, so their difference is not the hosts' alone.

`storm`, `rate-swing` and `thousand` were not run on these hosts, since they need as much processor time or more.

On one 32-core host at 6d38aec, one run each, both exit 0:

| scenario | lag ms | on time | served | p50 / p99 ms | upload per useful | useless | cores a peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| call-200 | 1.1 | 99.979% | 100% | 61.1 / 115.1 | 1.191 | 4.0% | 0.052 |
| storm-200 | 0.9 | 99.959% | 100% | 48.6 / 100.1 | 1.196 | 3.6% | 0.037 |

On a slower 32-core host at 43b6577, with one run of the code before it for comparison:

| scenario | exit | lag ms | on time | served | p99 ms | upload per useful | useless | cores a peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| call-200 at e91b462 | 0 | 1.1 | 99.976% | | 111.7 | 1.201 | 4.7% | 0.096 |
| call-200 | **1** | 1.2 | 99.979% | 100% | 112.1 | 1.215 | **5.4%** | 0.091 |
| storm-200, three in a row | 0, 0, 0 | 1.0 | 99.955 to 99.959% | 100% | 100.6 | 1.202 to 1.205 | 3.8 to 4.0% | 0.066 to 0.072 |
| rate-swing-200, settled in 2.8 s | 0 | 1.0 | 98.777% | 97.5% | missed | 1.283 | 9.1% | 0.090 |

`call-200` missed its goal of 5% useless bytes there. We blamed the wrong change: [the cause](first-seconds.md) was in the call's first seconds. That entry has the runs of 30 s that found it.

On the same host at 1148763, with that mended. All seven exit 0, and each served every pair but the last, which served 99.0%:

| scenario | lag ms | on time | p50 / p99 ms | upload per useful | useless | cores a peer | busiest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| call-200, three in a row | 1.3 to 1.5 | 99.978 to 99.980% | 61.6 / 111.9 to 113.1 | 1.194 to 1.197 | 4.1 to 4.4% | 0.084 to 0.086 | 0.19 |
| storm-200, three in a row | 1.1 to 1.3 | 99.952 to 99.955% | 48.1 / 100.6 | 1.193 to 1.194 | 3.1% | 0.063 to 0.068 | 0.14 |
| rate-swing-200, settled in 2.4 s | 1.3 | 98.882% | 58.6 / missed | 1.263 | 7.9% | 0.086 | 0.13 |

**600 once more, at 1148763: valid, and exit 1.** This was one run of `daily-call.toml` on twelve 8-core hosts at a 1,500-byte MTU. No frame was wrong or late, and no cap was breached.

| | lag ms | cores busy, of 8 | memory | on time | served | lowest rate | p50 ms | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| real | 6.7 | 4.9 to 7.5 | 0.9 to 2.0 GB | 94.8% | 0 | 157 | 60 | 3: about 4,490 pairs; 4: all 40 cameras |
| simulated | | | | 99.993% | 100% | 400 | 62 | none |

One host had 7.5 of its 8 cores busy even at two fifths of full rate. Its region, Boston, played 61% of frames. The other regions played 97.5 to 98.2%, and the worst pairs were of Boston's cameras.
Rates fell within 5 s of the start, and wandered between 125 and 186 from then on. The other hosts were 61 to 80% busy at that rate, so they would probably not have carried full rate either.
**Twelve such hosts are too few for this code.** It also shows that one region without enough processor holds down everybody's rate, although the lower rate does not save it.

Eighteen short runs of 200 to 300 peers on one host are in [cpu.md](cpu.md#the-fourth-attempt).

## What batching costs
`call-200.toml` for 30 s at 79b961a, on three sets of 4 hosts side by side. All nine runs were valid, and each broke promise 3 for some pairs.

| `--batch-ms` | cores a node | on time | p50 ms | p99 ms | pairs under 98% |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.066, 0.061, 0.056 | 99.85, 99.97, 99.93% | 60.4-60.5 | 124.6-126.8 | 381, 2, 3 |
| 2 | 0.052, 0.048, 0.046 | 99.95, 99.95, 99.94% | 62.2-62.5 | 126.7-127.6 | 8, 8, 9 |
| 4 | 0.043, 0.039, 0.040 | 99.89, 99.91, 99.89% | 65.6-66.1 | 131.6-131.7 | 22, 22, 21 |
