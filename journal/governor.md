# One place that says no

## The problem

On 600 real processes the daily call served 1 to 5% of pairs when its 40 cameras came on together, and 99.99% when they came on one by one
([real-start](real-start.md)). [Shared hosts](shared-hosts.md) brought that into the simulator. A burst of lateness made nodes move, dial, announce, ask and add
parity. Each remedy had a limit of its own or none, and all of them went through the same full forwarder.

The figures below are simulated unless they say otherwise. Each is the share of frames on time, then the rate in kbit/s, from 10 s after the start or after a
shock of 2 s at half speed. `overload/*-75` and `*-90` have 36 peers on three hosts. Runs differ a good deal by seed, so each seed is shown.
Commit bf4e4ed0 has a `G_*` variable for each rule.

## What was kept, in the order in which it was added

| step | scenario | before | after |
| --- | --- | --- | --- |
| Budgets by cause that shrink with lateness, the shared queue taken out of comparisons and verdicts, and slower announcements | 69 peers at 75%: start; shock | 95.4/320 (one seed, 23 s later) | 99.88, 99.97/400; 99.91, 99.96/400 |
| | `shock-75`, seeds 1 to 3 | | 99.83/400, **91.85/314, 97.79/258** |
| A one-way detector, and link losses forgotten after a drain | `shock-75`, seeds 2 to 5 | 91.85, 97.79 on the first two | 99.92, 99.97, **96.01/354**, 99.98 |
| No request while all streams are behind | the same | as above | 99.93, 99.96, 99.87, 99.98, all at 400 |
| No new trunk while late, with a longer wait for probes that was not kept | the same, seed 2: trunks a node, 10 s later | 2.7 | 2.3; 1.8 before the shock |
| A lone trunk's viewer pays a quarter of another trunk's quoted upkeep | 72 peers, a cut of 5 s: trunks a node 10 s later, from 3.1 | 1.8, and 1.5 after 16 s | 1.7 |
| And moves twice as readily | the same | | 1.4, as before the cut |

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
| Lateness by the lower quartile of neighbours, or by the way in alone, against the median | One seed each, with one host in eight slowed for good: 99.2 and 99.9%, against 98.3%. That host tipped in some runs and not in others, so this is worth another look. |
| A late node reports its queue in its offers, or in its load; or hands over all its streams | With that host slower still: 99.7, 99.7 and 97.3%, against 99.7%. Relays are drawn by their round trips, so load had left it within a second anyway. |
| Sending only a share of the spares, 0.3 or 0, and no price | 95 to 99% at 90% load. It drops the spare that saves a region as readily as one that saves a request. |
| Asking late and once, with no spares or mixes while a queue stands | No gain at 75%. At 90% the rate was 257, and 225 after the shock. |
| No reminders while late | 82 to 92%, against 88 to 94% with them. |

### A surcharge on spares: the best in the simulator, and harmful on real machines

At 90% load, parity alone keeps a bottleneck full. A price takes away the spares that are worth least, so we made them dearer while a node was late.

| `start-90`; `shock-90`, seeds 1 to 4 | on time, all at 400 kbit/s but the first row |
| --- | --- |
| no surcharge | 80 to 92%; 81 to 97% |
| 4 times | 99.2 to 99.4%; 97.8 to 99.3% |
| 12 times | 99.1 to 99.8%; 99.5 to 99.6% |

That needed thresholds of 2 to 6 ms, at which a healthy call read 0.3 and missed four times as much. At 3 to 8 ms, `limits/restart-overrun` still fell from 99.9 to
98.4%, and `limits/failover-when-full` from 97.5 to 93.6%. Their jitter, or one datagram on a thin line, passed for a shared queue. Thresholds in units of what is
usual on the line mended those, and were kept. The surcharge then followed the share of the time with a queue (commit 8618c525), and gave 96.6 to 99.5% at 90% load.

But `quick/rate-swing` took 6.8 s to recover, and not 1.8. And on 600 real processes parity was 55 kB/s a node, against 200 without it, and 95 to 98% of frames were on
time. At 35 s the idle seconds before the call left the memory of what is usual, parity rose to 165, and 99.4% were on time. The real call's own healthy queue had set it
off. Those machines were slower than the earlier ones, and no control ran on them, but the timing is hard to explain otherwise. So it is gone, and the target at 90% is missed.
From one node, a bottleneck at 90% looks just like a healthy call on real machines. A surcharge would need evidence that fewer spares shorten the queue.

### Two guesses that real processes did not bear out or refute

In the first real run, slow viewers of London's cameras stayed for 10 s on paths that were too late. We guessed that moves which saved a little upload had spent the
budget, so a stream that is missed while most others are not now draws on the one for escapes. And by the median neighbour, a source among thin lines took their queues
for its own, so a node now goes by what two in three share. On one set of machines the first trial and this served 95.2 and 94.5%, which is no difference.
On slower ones, a version with three times the escapes sent 8% more datagrams than the first trial, and served 48% against 84%. So escapes are as tight again as they
were. [real-start](real-start.md) has every run.

## Where it ended

At 5736e7a1, on seeds that nothing was tuned on. A run holds if 99% of frames play at full rate from 10 s after the start or the shock.

| `overload/` | seeds | held | the others |
| --- | --- | --- | --- |
| `start-75` | 901 to 910 | 9 | 97.5/400 |
| `shock-75` | 901 to 910 | 7 | 98.2/388, 95.8/335, 95.9/343 |
| `start-75-large`, `shock-75-large` | 901 to 903 | all 6 | |
| `start-90` | 901 to 910 | **0** | 43 to 97%, at 261 to 400 |
| `shock-90` | 901 to 910 | **0** | 80 to 99.5%, at 106 to 400 |
| `moves-fill-downlink` | its own | keeps promise 3 | the longest freeze is 2 s, and was 19 |

Those at 75% that fail were not traced. Earlier ones had recovered, and tipped a second time while parity was still high.

| own seed: served; on time; recovery | at 5079439 | with the governor |
| --- | --- | --- |
| `quick/storm` | 100%; 99.84%; 1.3 s | 100%; 99.83%; 0.8 s |
| `quick/churn` | 89.8%; 99.17%; 13.1 s | 92.4%; 99.26%; 14 s |
| `quick/slow-tail` | 93.5%; 99.53%; 1.2 s, with one breach | 94.7%; 99.56%; **3.1 s, with two** |

The quick scoreboard found nothing worse. Single-seed tests were a poor guide. `quick/cameras-together`, chaos seed 9 and a test of a deaf encoder each failed at some step and passed
at the next, for no reason that we could tie to a rule. Chaos seed 9 breaks promise 4 at 5079439 on one of eight timings, and here it turned on one draw of a random number.

## Not done

- The six files that choose an upstream are still six, and so are the lists of distrust. They share one gate, `Subscriptions::change`, and no longer have budgets of
  their own.
- Some verdicts still outlast 10 s: a peer stays on trial for up to 48 s, and a withholder found in a calm moment is avoided for 30.
- Every relay still dials every seat. Those dials have a budget, and are no longer what fills a host.

## What it costs a line with a download

A tester found that a download's queue passes for shared lateness. With 18 peers, of whom 12 download:

| | 5079439 | with the governor |
| --- | --- | --- |
| `lines/download-slow-relay`: mean longest freeze, 8 seeds | 0.73 s | 3.2 s |
| the same on real processes, one run | 0.76 s | 3.65 s |
| `lines/download-skimmer`: worst pair, 4 seeds | 98% | 75% |
| `lines/download-failover`: median longest freeze, 36 seeds | 0.69 s | 2.18 s |

Three rules share the blame. Without the watchdog's allowance for the shared queue the first figure was 2.0 s, and with the whole budget of escapes as well, 1.4 s. Asking for second opinions while all are late brought the worst pair back to 95 to 98%.
Each of those rules holds the collapse back, so none was taken out. The node must learn to tell another program's queue from one that its remedies feed. [Stragglers](stragglers.md) does that, and brings the surcharge back.

## A phone lost its mixes in a shortage

With the governor, the downlink's budget and the rule for deep uploads together, `quick/rate-swing` broke promise 3: one phone played 96.5% just after an untold shortage.
While all are late its misses are forgotten, so its loss weight fell to 1. With upload dear as well, no stream was worth a seat, and it dismissed its guardians for 2.5 s, just as its frames' age rose from 61 to 95 ms.

| change | frames missed from 73 to 79 s, on three timings | runs that broke promise 3 |
| --- | --- | --- |
| 5079439 | 489, 418, 559 | 0 |
| none | 1,101, 680, 591 | 1 |
| links' losses are not forgotten | 950, 600, 608 | 1 |
| misses are not forgotten | 1,050, 484, 527 | 1 |
| twice the budget of moves | 639, 624, 1,232 | 1 |
| no limit on mixes from the downlink's budget | 706, 557, 597 | 0 |
| **a stream keeps its seat while all are late** | 930, 532, 621 | 0 |
| that, and misses are forgotten only in an overflow | 805, 507, 591 | 1 |

The rule that was kept is the one that the trace points to, and `overload/start-75` and `shock-75` held on three fresh seeds with it and without. It was chosen on the timing that had failed, and the margin is thin: more frames are still missed after such a shortage than at 5079439.

## The rules in detail

As they stood when [the manual](../docs/overload.md) was shortened.

### Lateness

Fifty times a second the governor is told the queue that two in three of the node's neighbours have at least. A node with under four neighbours is never late. Any other goes by the **rise** of that queue above its lowest mean in
the last half minute, so a line that always keeps a queue is not late. The unit is the largest of 3 ms, half that usual queue, and two datagrams on the node's uplink.

A rise of 1.3 to 3.3 units is **lateness**, which comes at once and goes in 4 to 8 s. Budgets then shrink. A miss counts a tenth as much against a relay or an upstream, and nobody is held to have withheld a stream.
A frame is not asked for while all streams are as far behind. Misses raise no loss weight, unless the others say that they are prompt.

The shared queue is nobody's fault. It is taken off a gateway's round trip before that counts as slow. While the others are late too, it is taken off a stream's age before that is compared with
other paths' quotes. While a node is late it takes no new trunk, except to escape. Viewers with a trunk each merge again afterwards.

### Pressure

A node is under **pressure** once the mean of a shared queue has risen by 3 units. That lasts while the queue keeps rising by over 0.85 units, and fades in 10 s. Meanwhile:

- Spare symbols cost up to 3 times their usual [price](../docs/redundancy.md), and up to 36 times during a burst's queue. A loss weight above 1 buys none.
- Moves and handovers have the budgets of a late node, and it takes no new trunk except to escape.
- While all streams are behind, a request waits twice that long.
- A node that is neither a source nor a gateway puts off the load probe of its uplink.

A queue on the uplink that others report too cuts the node's offer until 2.5 s after it has gone. A transfer's does so for up to 24 s.

### Budgets

`n` is the number of streams that the node takes or sends, and at least 24. A full budget always has one grant, unless its share is 0.

| cause | for | a second | at once | share when late |
| --- | --- | --- | --- | --- |
| `failovers` | leaving an upstream that is dead, or has lost the stream | n | 3 n | all |
| `reroutes` | following a handover, a proxy or a site | n | 2 n | all |
| `dials` | links that a route or the membership needs | 200 | 400 | all |
| `escapes` | leaving a slow upstream or a withholder, or a path that is late while most others are not or nothing is scarce | n / 4 | n / 2 | 5% |
| `moves` | a cheaper path | n / 12 | n / 4 | 5% |
| `handovers` | merging with another gateway, or shedding a stream. One that is leaving or swamped needs no grant. | 2 | 4 | 5% |
| `spare_dials` | links to a roster's seats, and to standbys | 40 | 64 | 20% |
| `announcements` | a new strength | 1 | 4 | all up to 24 members, and none from 64 |
| `inquiries` | asking others whether they get a stream, more often than twice a second | 1 | 9 | 5% |
| `probes` | measuring a line with padding | 50 | 50 | 20% |
| for speech | its escapes, moves and handovers together, which are counted under those | 2 | 6 | all |

A remedy that does not help gets less. An escape or a move was **in vain** if it has not lasted 2 s or frames are then being missed, and a handover if the viewers have stayed.
Its budget is the square of the share that helped in the last 10 s, down to its share when late, or 20% for speech. Each false verdict makes the next failover wait longer.

A change of strength must also have lasted for 2 s, or for 20 ms a member if that is longer.

Each cause has two counters in [the status](../docs/api.md): `moves_granted` and `moves_refused`, for example. A part that is refused asks again, so
refusals count attempts. `tidemesh-lab sim --detail` shows the grants of each second under `remedies_by_second`.
