# One place that says no

## The problem

On 600 real processes the daily call served 1 to 5% of pairs when its 40 cameras came on together, and 99.99% when they came on one by one
([real-start](real-start.md)). [Shared hosts](shared-hosts.md) brought that into the simulator. A burst of lateness made nodes move, dial, announce, ask and add
parity. Each remedy had a limit of its own or none, and all of them went through the same full forwarder.

The figures below are simulated unless they say otherwise. Each is the share of frames on time, then the rate in kbit/s, from 10 s after the start or after a
shock of 2 s at half speed. `overload/*-75` and `*-90` have 36 peers on three hosts. Runs differ a good deal by seed, so each seed is shown.
Commit TRIAL has a `G_*` variable for each rule.

## What was kept, in the order in which it was added

| step | scenario | before | after |
| --- | --- | --- | --- |
| Budgets by cause that shrink with lateness, the shared queue taken out of comparisons and verdicts, and slower announcements | 69 peers at 75%: start; shock | 95.4/320 (one seed, 23 s later) | 99.88, 99.97/400; 99.91, 99.96/400 |
| | `shock-75`, seeds 1 to 3 | | 99.83/400, **91.85/314, 97.79/258** |
| A one-way detector, and link losses forgotten after a drain | `shock-75`, seeds 2 to 5 | 91.85, 97.79 on the first two | 99.92, 99.97, **96.01/354**, 99.98 |
| No request while all streams are behind | the same | as above | 99.93, 99.96, 99.87, 99.98, all at 400 |
| No new trunk while late, with a longer wait for probes that was not kept | the same, seed 2: trunks a node, 10 s later | 2.7 | 2.3; 1.8 before the shock |
| Spares 4 times as dear while late | `start-90`; `shock-90`, seeds 1 to 4 | 80 to 92; 81 to 97 | 99.2 to 99.4; 97.8 to 99.3 |
| 12 times | the same | | 99.1 to 99.8; 99.5 to 99.6 |
| Misses forgotten while crowded | `start-90`, seeds 5 to 8 | 92.0, 98.8, 98.5, 99.1 | 94.4, 99.2, 99.3, 99.6 |

**The round trip is too slow a detector.** In a shock it crosses four full queues, and half of its samples are lost. The first gateway to be timed looked slow
before the median neighbour did, and a node made 4.8 escapes and 3.3 failovers in the shock's first second. With the one-way delay of the newest timing, it made
0.5 and 0.1.

**The longest memory was the links' loss.** We had expected trunks. But a link remembers 1,000 datagrams, which is 10 to 25 s. So parity stayed at 250 to 290 kB/s
a node, against 120, and tipped the hosts again just as the hold ended. With losses forgotten it is 180 to 200 at first, and 150 after 15 s.

**Requests are the quickest loop.** A queue of 10 ms makes every frame overdue, and a node's requests go from 70 to 270 a second within one.

**Two gateways could hand over to each other.** The counts by cause showed 12 reroutes a node and second in a calm call. Each gateway named the other as its
standby, and their viewers went back and forth with every answer: 1,508 changes in two seconds, for one stream. A viewer now does not follow a suggestion back.

## What lost

| tried | result |
| --- | --- |
| Sending only a share of the spares, 0.3 or 0, and no price | 95 to 99% at 90% load. It drops the spare that saves a region as readily as one that saves a request. |
| Asking late and once, with no spares or mixes while a queue stands | No gain at 75%. At 90% the rate was 257, and 225 after the shock. |
| No reminders while late | 82 to 92%, against 88 to 94% with them. |
| Fixed thresholds of 2 to 6 ms, and the surcharge held for 8 s like the budgets | The best at 90% load: 99.1 to 99.8% on eight runs. But a healthy call read 0.3 and missed four times as much. With 3 to 8 ms, `limits/restart-overrun` still fell from 99.9 to 98.4%, `limits/failover-when-full` from 97.5 to 93.6%, and `nasty/three-people` from 99.5 to 99.1%. Their jitter, or one datagram on a thin line, passed for a shared queue. |

So the thresholds are in units of what is usual on the line, and the surcharge follows the share of the time with a queue. That mended those three, and costs about
half a per cent of frames at 90% load, which is just the target.

**The first budget held too much.** On real processes, slow viewers of London's cameras stayed for 10 s on paths that were too late, because moves that saved a
little upload had spent the budget. A stream that is missed while most others are not now draws on the budget for escapes.

RESULTS

## Not done

- The six files that choose an upstream are still six, and so are the lists of distrust. They share one gate, `Subscriptions::change`, and no longer have budgets of
  their own.
- Every relay still dials every seat. Those dials have a budget, and are no longer what fills a host.
