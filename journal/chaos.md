# Chaos

**Problem.** The agreed scenarios share one map, one size and a few kinds of link, and real meetings will not. `tidemesh-lab chaos` draws whole
scenarios from a seed ([docs/lab.md](../docs/lab.md#chaos)): even seeds are everyday meetings, odd ones are harsh. One takes about 4 CPU seconds.

## Where it stands
In [the last thousand of this entry](#the-latest-thousand) no frame was wrong or late, and 127 meetings broke promise 3 or 4 without a proof that they had to. [Later](target.md#the-final-figures) it was 172 of 1,008. The rest of this entry is in order of time.

The first three thousands, each fresh when it was run:

| seeds | at | crashed, or wrong frames | late frames | broke promise 3 or 4: everyday, harsh | `on_time`, median: everyday, harsh |
| --- | --- | --- | --- | --- | --- |
| 5001-6000 | 8a06cd3 | 0 | 0 | 206 in all | |
| 8001-9000 | "route: a gateway spreads its streams over several standbys" | 0 | **1** (8665) | 57, 131 | 0.9998, 0.9899 |
| 9001-10000 | "route: the request that ends a failover is sent twice" | 0 | **1** (9475) | 44, 126 | 0.9999, 0.9943 |

Both late seeds were traced and fixed ([time.md](time.md)), but **no thousand has been run since the second fix**. Earlier versions had late frames in 3 of 200 seeds, 2 of 200, 0 of 300,
4 of 400, 2 of 500, 4 of 598 and 0 of 2,000. So promise 2 is well tested, and not proven: expect about one harsh meeting in a thousand to break it. No run has ever crashed or played a
wrong frame, nor did 84 harsh seeds under ASan and UBSan.

**The goal that every breach of promise 3 or 4 be fixed or explained is not met.** The last 170 were sorted by the first row below that fits. That is a sorting and no proof:
a few seeds of most rows were traced, from earlier thousands.

| the run has | everyday | harsh | why it fails |
| --- | --- | --- | --- |
| a member in the breach with no link at all for 2 s | 2 | 11 | **Arithmetic,** where traced. Every address that it knew had died, moved or been cut off. The judge counts a path that nobody can find. |
| a flood that can fill a downlink | 0 | 9 | **Arithmetic.** 5,000 datagrams a second is about 28 Mbit/s, lost before the node sees it. Eligibility does not count floods. |
| only slow recovery, in a window cut short by the next fault | 7 | 4 | **Arithmetic,** where traced. Frames on their way when a fault strikes are outside its grace, and a short window has few others. |
| two symmetric NATs for each open peer | 6 | 23 | The open peers must carry it all, and rates are not cut far enough. Partly arithmetic. |
| a camera cut to under 90% | 2 | 30 | Upload is short, often the source's own. Prices answer to load, and hardly to lateness. Open. |
| 20 ms of jitter, or loss times run length of 9% | 4 | 14 | One repair seldom fits, and a run of losses takes the parity too. Open. |
| only pairs whose floor is over 0.45 of the deadline | 8 | 4 | A floor counts one hop, and a weak source with a large audience needs three. Each costs two last miles. |
| only an unsteady rate | 2 | 24 | Not traced. |
| none of these | 13 | 7 | Open. Those traced were large frames from DSL lines and phones, which go through a hub, a gateway and a relay, and come a few milliseconds late. |

So 33 are put down to arithmetic, and 137 are not.

## Late frames
Each was a clock that claimed more than it knew. They were found by comparing every link's offset with the simulator's true clocks. See [time.md](time.md).

| seed | what happened | fix | measured |
| --- | --- | --- | --- |
| 419 | A node restarted behind a downlink that the meeting itself had filled. Every link opened behind the queue, saw none, and vouched for that to the others. | Datagrams that arrive back to back show a busy link without any clock (`mesh/busy_period.h`), and young links no longer vouch. | 15 casts: late frames in 14, by up to 32 ms; then 3 with the first half of the fix; then none |
| 925, 1073 | A last mile was shorter for 150 ms, and was caught at its shortest one way only. The offset stayed 13 ms out while claiming 1. | A fall that does not last is undone. | readings more than 5 ms beyond their claim, on 3 casts: 24,322 to 3,443 with the second half of the fix |
| 5 | That fix, on a new link, undid its first *small* datagram's timing, and spoilt the drift. | Only older links undo. | |
| 407, 555 | 10 ms of asymmetry left no slack, and on a 200 kbit/s uplink a timing's own 4 ms is asymmetry too. | The margin is 5.6 ms, and a slow source allows for its timings. | 36 casts: late frames in 1, then none |

## Long outages from small causes
- **Crossed handshakes** (594). After a cut each end finished three handshakes, in different orders, and kept two. One then sent for 2 s in a session that
  the other had dropped. Links keep five now. Two people with a short cut every 7 s: 98.8% on time, then 100%.
- **An outage read as congestion** (322, and the hour). The datagrams lost in a cut or a move were counted when it ended. The uplink's capacity fell from
  21 Mbit/s to 117 kbit/s, or the viewer shed all video. One burst of losses with no queue is now ignored: the longest freeze in 15 minutes of churn went from
  17.5 s to 0.43 s.
- **Congestion read as loss** (329). Behind a 10 ms buffer, one cut that was too shallow left the loss looking much the same, so the node sent three times
  its link for 12 s. Heavy loss now gets a second cut.
- **A meeting that split for good** (2), when all its doors restarted at once and ignored knocks meant for their earlier runs.
- **An invitation with three dead doors** (1078), although the member who gave it could be reached.
- **The policer** refused a fifth of the frames of a 60 fps camera whose encoder budgets for 30, in an idle meeting (23). It is more lenient at the ceiling.
- **A camera's last frames** were dropped when the news that it was off overtook them (5032, 5374, 5492). The news now waits one deadline.
- **A 1,500 kbit/s camera never had a "typical" frame,** so its age stayed at 3 ms, and everything that goes by a stream's age was misled.
- **A hidden source's other anchors were passed over** if they were viewers of the gateway, which in one town they all are. It was off the air for 4 s (7168).

## Routes that suited only the daily call
The overlay assumed regions full of peers. Where each person sits in another town, a gateway or a relay is a long way round.

| on 86 everyday meetings of 3 to 24 people | broke a promise | `served_pairs`, mean | `on_time`, median | median delay |
| --- | --- | --- | --- | --- |
| gateways and relays as in a large meeting | 14 | 0.865 | 0.99873 | 42 ms |
| viewers go round a gateway or relay that is far out of the way | 12 | 0.896 | 0.99893 | 42 ms |
| **and a source with upload to spare serves everybody itself** | **8** | 0.892 | **0.99971** | **31 ms** |
| the same, up to 45% of its upload instead of 25% | 10 | 0.893 | 0.99977 | 31 ms |

Going round first sent a whole region to a source on a phone, which was worse (seed 60: 98.3% on time to 93.3%). It now spares weak sources, leaves hopeless
ways alone, and wants a saving of 26 ms.

**Bids for missed frames.** A distributor sends parity when its model says that a repair will not fit. Near that edge the model was wrong, and pairs 30 ms apart
played 93%. So a viewer that really misses frames now bids for parity (`relay/miss_price.h`). `served_pairs`, by the relays' utilisation up to which bids are heeded:

| `kBidsBelow`, since replaced by [a budget](parity-budget.md) | 0 | **0.62** | 0.72 | always |
| --- | --- | --- | --- | --- |
| nasty/no-clusters | 0.826 | 0.859 | 0.858 | 0.968 |
| quick/slow-tail | 0.774 | 0.760 | 0.840 | 0.874 |
| nasty/bursty-loss | 0.811 | 0.822 | 0 | 0 |
| quick/shared-relays | 0.984 | 0.939 | 0 | 0 |

The zeros are rate cuts: the extra parity raised prices, although 99.5% or more of frames were on time. I had hoped for more: at 0.62 bids help idle meetings and
little else. These figures are from before prices learnt to leave out parity that can yield. The constant has since been raised to 0.72.

## A fourth thousand
Seeds 20001 to 21000, at `rate: on thin relays a cut lasts until there is clearly room`: 815 held, none crashed or played a wrong frame, and 184 broke promise 3 or 4. The first breach listed was a
starved pair in 127, a slow recovery in 40, an unsteady rate in 16 and a cap in one. These were not explained one by one.

One broke promise 2: seed 20051 played six frames up to 6.3 ms late. That made one such seed in each of three thousands, and led to
[a change of principle](time.md#guilty-until-vouched-for).

## Explained, or not
`chaos` now does the arithmetic itself, for the one kind of breach that I could prove unavoidable. The judge counts a path wherever datagrams could pass, but a datagram needs an address.
`chaos/contacts.h` follows what each peer can have learnt, always erring towards contact. A seed is `no-way` only if **no** breach is left once the frames between strangers count as played.
As a check on the rule, a probe looked for frames that were played although it called them impossible. There were none in the 122 broken seeds below.

Two other excuses were considered and left out. Frames on their way when a relay dies could be saved by sending everything twice, so they are a cost and not an impossibility. And all that is
certain of a flood's size is 1.4 kbit/s for each datagram a second, which seldom proves a downlink full.

| seeds 30001 to 30800, at `4643133` | held | `no-way` | unexplained | of all, with a negative margin | late, wrong or crashed |
| --- | --- | --- | --- | --- | --- |
| everyday | 365 | 7 | 28 | 0 | 0 |
| harsh | 313 | 1 | 86 | 1 | 0 |

The first breach listed among the unexplained was a starved pair in 79, a slow recovery in 21, an unsteady rate in 12 and a cap in 2. Sixteen of them have no fault at all.
**So the goal that every breach be fixed or explained is still not met.**

## Three more thousands
Each was fresh when it was run. Seeds 20001 to 21000 had broken a promise in 57 everyday meetings and 128 harsh ones.

| seeds | at | held | `no-way` | unexplained | negative margin only | late frames | broken: everyday, harsh |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50001-51000 | 9f29b8e | 843 | 2 | 153 | 2 | 0 | 38, 116 |
| 60001-61000 | 0e043c9 | 847 | 9 | 142 | 1 | **1** (60335) | 40, 104 |
| 70001-71000 | 1819b1d | 847 | 10 | 141 | 2 | 0 | 35, 107 |

Seed 60335 was [a shortcut of our own](time.md#a-doubt-that-we-could-not-argue-away), and is mended. None crashed or played a wrong frame. No thousand has been run since thin relays got their old goals back.

Seeds 90001 to 91000, at 43b6577: 855 held, 4 were `no-way`, and 141 are unexplained, 38 of them everyday ones. None had a negative margin. The first breach listed was a starved pair in 98,
a slow recovery in 36, an unsteady rate in 5 and a cap in 2. So [the work on requests](wasted-rounds.md) did not lower the count.

## Outages after faults
To find these apart from shortages, a throwaway generator drew 900 small meetings with ample links and one or two faults, and listed each one's longest outage. Nearly all
the long ones that could be avoided had a **source behind a symmetric NAT**, which the agreed scenarios lack.

| what happened | fix | measured |
| --- | --- | --- |
| Its first anchor turned slow, or was cut off from it. It changed anchors only when a link went down or all three were bad, and gateways stayed with an anchor that answered. | The first anchor is judged by its present round trip and its silence. Gateways that are starved or late follow the new one. | Two of three anchors turn 114 ms slower: a freeze of 2.45 s, then 0.24 s. Of 600 meetings, outages over 1.5 s fell from 15 to 7. |
| Every open peer restarted. It knocked for their earlier runs, and they ignored that, since they knew the knocker. | A knock for an unknown run is answered. | linked again after 2.08 s, then 0.93 s |
| A restarted node heard, by gossip, of the earlier run of a member that had just linked to it, and dropped the living one for it (20768). | The news goes to the new run instead, which outbids it. | that seed, with the fixes above: 97.7% on time, then 99.8% |
| A node that had been alone learnt of new runs only 1.3 s after it had a link again (20346). | It compares directories with its first link. | that seed holds |
| A viewer that had gone mute towards its gateway noticed only when the link went down, and then chose another that was about to (20628). | Two unanswered questions of the link's own count against a peer. | that seed holds |

With the three for restarts, 1 of 300 meetings in which open peers and sources restart together broke promise 3, where 5 had.

**Churn was looked at and left.** On seeds 1 to 4 of `quick/churn`, about four fifths of the missed frames are in gaps shorter than 200 ms. That is the cost of
[an ordinary failover](gateways.md), and not a fault in it. It serves 86 to 93% of pairs, as before.

## Outages that were still there
The breaches of seeds 90001 to 91000 that faults cause were traced, and 450 fresh seeds were searched for their longest outages.

| what happened | fix | measured |
| --- | --- | --- |
| A node that had restarted, or been paused for over 8 s, lost the only links that had seen its last mile empty, and waited 3 s to hear from them. Until then no clock of its own was believed (90418, 90982, 90427). | When the last such link closes, and it saw no queue, the eldest of the rest takes over at once. | A source paused for 8.2 s: a freeze of 1.7 to 2.1 s on four casts of eight, then none over 0.13 s. Of 1,000 `--clocks` seeds the same one has a negative margin, of 0.33 ms. |
| A cone moved with all its neighbours (90688), and an open member took itself for a cone (90329). | [Both in the mesh](reachability.md#moving). | |
| Whoever took over from a walled source's dead anchor waited 500 ms for that same anchor, so that all gateways should settle on it. | Nobody waits for an anchor that has failed. Gateways and standbys keep a link to the second. | below |
| A walled source learnt that it was cut off from its anchors only as their links lapsed. | It asks after them when a trunk is overdue or new, and announces others as pressing news. | below |

| 42 people, 3 walled cameras, 16 casts: what befalls the busiest relays | pairs served, before | after | longest freeze in the median cast, before | after |
| --- | --- | --- | --- | --- |
| one crashes | 90.5% | 99.9% | 642 ms | 256 |
| four crash | 48.0% | 91.5% | 968 | 436 |
| two go mute | 78.1% | 96.1% | 695 | 369 |
| three are cut off from the sources | 75.3% | 90.9% | 1,207 | 442 |
| two turn 120 ms slow | 71.5% | 88.4% | 920 | 692 |

A cut that loses only what the source sends still freezes it for about 1 s, since an anchor that is heard passes for one with a queue.

**Tried and dropped.**
- *Asking all neighbours at once when two have failed together.* It took the freeze after a region's move from about 800 ms to 550, served no more pairs, and did nothing for crashes. It would also add probes where full processors cause false verdicts.
- *Every source dropping trunks that do not answer,* and naming a new deputy at once. Weak sources' worst freezes fell from 1.8 s to 1.0, but after a partial cut they served 57% of pairs instead of 61%, and the longest freeze in `quick/storm` grew on seven seeds of eight.

### What can be proved, and what cannot
`contacts` now knows who gave each invitation, that an empty disk forgets, and that nobody is told its own address. Every explanation checks itself: one played frame that the rule calls impossible voids it.
Other excuses were looked for, and none is a proof.

| excuse | why not |
| --- | --- |
| A source's uplink is below its floor rate, or the open peers cannot carry the walled at floor rates. | Eligibility already leaves nearly all such pairs out. Where open peers were overloaded in the seeds traced, a lower rate was open to them. |
| The frame was on its way when its gateway died or its receiver moved. | It could have been sent by two ways. The judge already leaves out frames whose every path is about to end. |
| Contact came back before the frame's deadline, but only just. | A design that sent everything blindly to every old address would have played it. |
| A newcomer had only milliseconds with a door before that was cut off (90566, 90301). | One datagram would have done. A handshake needs two round trips, by choice. |
| A flood fills a downlink. | A full queue still passes a share, and enough parity would get through. |

At aa7bb87, which has other changes too, 26 of those 141 seeds hold, one is `no-way`, and **114 are still unexplained**, 28 of them everyday ones. Seeds that were chosen for failing
flatter any change, since a mere reshuffle passes some. No played frame contradicted the rule. In 11 of the 114 no breach is left without the frames that were captured within one deadline
before an event or its undoing, which no grace covers. That is a sorting, and no proof. In 90717 a restarted member is given a fresh invitation and never gets in; that was not traced.

## The latest thousand
Seeds 120001 to 121000, fresh, at 1148763: 862 held, 11 were `no-way`, and **127 are unexplained**, 33 of them everyday ones. The first breach listed was a starved pair in 86, a slow recovery in 35,
an unsteady rate in 5 and a cap in one. None played a wrong, misordered or late frame, and the least margin was 0.58 ms. The thousand before had 141, and a difference of 14 could be chance. The rule for `no-way` has also grown wider since: it had excused 4.

## An hour
`scenarios/hour.toml` has 20 people, and a crash with an empty disk every 10 s, among leaves, pauses, moves, cuts and floods. Every promise holds: 99.90% on
time, all pairs served, and no freeze over 0.62 s. Before the fixes above it had freezes of 17 s.

| most heap in use, MB, all nodes and the network | 0-10 min | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
| --- | --- | --- | --- | --- | --- | --- |
| as first measured | 9.37 | 9.45 | 9.67 | 9.85 | 10.39 | 10.48 |
| later, without the simulator's spare packets | 9.01 | 8.86 | 9.25 | 9.45 | 9.66 | 9.40 |
| with guardians, and links that wait to be vouched for | 9.21 | 8.66 | 9.08 | 9.02 | 10.10 | 9.32 |
| at aa7bb87 | 9.82 | 9.52 | 9.67 | 9.74 | 10.02 | 9.83 |

I had put the first row's 12% down to nodes remembering the departed. But nodes here last only 200 s on average. The simulator keeps as many packets as were ever on their way at once, which can only
grow, and the test now frees those. What remains goes up and down within 9%, and in the third row within 17%. To repeat it: `build/tests/test_sim --gtest_also_run_disabled_tests --gtest_filter='*AnHour*'`.
