# Where the time goes

**The question for many machines:** how does the daily call run on 600 real processes with real sockets, and what do its nodes wait for?
One machine of 32 cores carries 150 nodes, so it cannot say.

## Method

`tidemesh-lab run scenarios/daily-call.toml --hosts ... --mtu 16000 --detail`, with neither `--share` flag, on 49 shared virtual machines of 8 AMD EPYC cores. The first only judges; the others
have 12 or 13 nodes each. They are joined by tunnels that use the same cores, and their speeds differ by up to a factor of 2. Builds are plain, without the profile that users get.
The tables are the lab's own: `time_by_phase`, `time_by_activity`, `last_viewers` and `by_machine` ([what they mean](../docs/lab.md)). The lab calls every such run not valid, since some host always lags.

**The limit** is each frame's shortest path, with both last miles, and with no queue, loss or processor. For the start it is about 0.3 s: one round trip to a gateway, one from there to the source, and a key frame's way back.

## Before: 374181e1

Two runs, of seeds 11 and 12. Times are typical / slowest 1%, in ms. "Missed" means past the deadline of 150.

| | the limit | seed 11 | seed 12 |
| --- | --- | --- | --- |
| **pairs served** | 100% | **6.1%** | **9.6%** |
| sound pairs served; their frames played | | 13.5%; 92.7% | 17.8%; 95.4% |
| speech on time | | 89.8% | 67.3% |
| nodes on hosts that lag | | 35% | 30% |
| **a frame at a viewer** | **35 / 82**, and 32 / 76 | **97 / missed** | **89 / missed** |
| half of its viewers have played it | | 93 / missed | 87 / missed |
| 90% have | | missed | 135 / missed |
| the last has | 92 / 101, and 82 / 99 | missed | missed |
| phase 1: another region's first viewer has | | 56 / missed | 51 / missed |
| phase 2, from then: half of that region | | 39 / missed | 37 / missed |
| 90% of it | | 77 / missed | 71 / missed |
| its last | | missed | missed |
| the start: s until half, 90% and all nodes have a picture | 0.3 | 0.13, 0.61, 18.6 | 0.11, 0.42, 17.2 |
| until they have every picture | 0.3 | never | never |
| a node computes, % of its time: typical; 90th percentile | | 10.2; 15.6 | 10.5; 15.6 |
| is in the kernel, mostly sending and receiving | | 3.8; 7.9 | 3.9; 8.0 |
| **waits for a core** | | **9.1; 18.8** | **9.6; 19.0** |
| waits for the disk, as far as the kernel counted | | 0 | 0 |
| sleeps until its next turn, typical | | 75 | 74 |
| **who was last:** on a host that lags | | in 68% of frames | in 72% |
| in London, which has 8% of the people | | 25% | 25% |

No frame was wrong, late or out of order in seed 11; seed 12 exited 3, which says the same.

**The machines are not full; they are late.** A typical host had 5 of its 8 cores busy: 2 with nodes, 0.9 with the lab and the rest with tunnels. All three grow with datagrams, not with bytes.
A node waits for a core almost as long as it computes, and each of a frame's three hops pays that wait.

**The nodes' own reaction adds load.** In seed 12 each node sent 3,870 datagrams a second, against 3,140 in the simulator. Each second it changed 9 routes, of which 5 were failovers from peers that
had not failed, opened 10 links and asked for 168 repairs. Of the bytes received, 13% were useless.

**Why the last were last:** slower machines, in seven frames of ten. The rest had the longest way. Some cameras on the worst hosts were played by nobody for the whole call, which is why no viewer ever had every picture.

So the work is in this order: give each node less to do when it is late, cut datagrams, and stop discarding frames that came in time.

## Old against new

**The question for many machines:** does a node that sheds load do better than 374181e1 at full size, where a quarter of the hosts are slow, where two thirds are, and where none is?

Each row is a pair of runs, one after the other on the same hosts, given as **374181e1 → new.** *Slowed* hosts ran `lab/steal.py 30`. The hosts' own speed changes by the minute, so one pair proves little.
No run played a wrong, late or misordered frame.

| new | hosts, seed | nodes on hosts that lag, % | pairs served, % | sound pairs, % | speech on time, % | route changes a node and second |
| --- | --- | --- | --- | --- | --- | --- |
| first shedding, a draft | as found, 11 | 21 → 4 | 60 → 87 | 84 → 93 | 98.2 → 99.5 | 1.9 → 0.8 |
| | as found, 12 | 4 → 9 | **98.5 → 90** | **98.7 → 96.8** | 99.8 → 99.8 | 0.5 → 0.5 |
| 35998d97: with peers' tails | as found, 13 | 31 → 38 | 12 → 26 | 22 → 53 | 79 → 96 | 5.9 → 1.7 |
| | a quarter slowed, 13 | 49 → 35 | 0 → 17 | 0 → 38 | 47 → 83 | 10.8 → 2.6 |
| | two thirds slowed, 13 | 41 → 38 | 0 → 1 | 0 → 2 | 54 → 62 | 6.2 → 3.2 |
| 6c398fd7: with the clock interval and the keepers | as found, 21 | 8 → 12 | 69 → 80 | 81 → 97 | 97.4 → 99.2 | 2.3 → 0.8 |
| | as found, 22 | 4 → 8 | 80 → 85 | 87 → 96 | 99.0 → 99.1 | 1.1 → 0.8 |
| | as found, 23 | 17 → 15 | **81 → 79** | 93 → 96 | 98.7 → 99.3 | 1.2 → 0.8 |
| | a quarter slowed, 24 | 15 → 24 | 24 → 47 | 32 → 69 | 96.7 → 97.7 | 4.4 → 1.2 |

- The draft's loss on seed 12 was real: a lone busy machine took its own thrift for harm, and [stayed thrifty](local-health.md).
- With `--flows`, the draft served 69% of pairs and 82% of sound ones on seed 11, with 18% on hosts that lag. It sent 3,310 datagrams a second, against 3,460 without.
- **"Lags" misses some slowed hosts.** It goes by the lab's own switch, which runs in real time and can move to a core that is free. With two thirds slowed it marked only 40% of the nodes, so those rows' sound pairs have slow ends too.

## After: 6c398fd7

Seeds 21, 22 and 23, on hosts as they were found, which were much quieter than those of the first table. The old runs in turn with these had the same typical times to within 3 ms.

| | the limit | seed 21 | 22 | 23 |
| --- | --- | --- | --- | --- |
| **pairs served** | 100% | **80%** | **85%** | **79%** |
| **a frame at a viewer,** ms: typical / slowest 1% | **33 / 80** | **77 / missed** | **75 / missed** | **73 / missed** |
| half of its viewers have played it | | 74 / 112 | 73 / 108 | 72 / 107 |
| 90% have | | 105 / missed | 99 / missed | 104 / missed |
| the last has | 87 / 101 | missed | missed | missed |
| phase 1: another region's first viewer has | | 45 / 89 | 44 / 85 | 42 / 86 |
| phase 2, from then: half of that region | | 31 / 60 | 31 / 52 | 31 / 53 |
| 90% of it | | 44 / missed | 43 / missed | 45 / missed |
| its last | | 80 / missed | 75 / missed | 83 / missed |
| the start: s until half, 90% and all nodes have every picture | 0.3 | 2.1, 4.2, 55 | 3.3, 5.8, 28 | 1.9, 3.0, never |
| a node computes, % of its time: typical; 90th percentile | | 8.1; 12.7 | 8.4; 12.4 | 8.4; 12.4 |
| is in the kernel | | 3.3; 6.7 | 3.4; 7.1 | 3.4; 6.9 |
| waits for a core | | 4.0; 8.2 | 4.0; 9.2 | 4.6; 9.2 |
| waits for the disk | | 0 | 0 | 0 |
| sleeps until its next turn, typical | | 84 | 84 | 83 |
| **who was last:** on a host that lags, % of frames; of nodes | | 82; 12 | 55; 8 | 79; 15 |

**What stands in the way.**

- **Pairs with a slow end.** With 8 to 15% of the nodes on hosts that lag, 15 to 28% of the pairs have one. A slow viewer gets 3 to 23% of its pairs served, since a tile that it sheds is a miss.
- **Datagrams.** A node still sends 3,430 a second, and takes 0.13 of a core, as before. [Flows](flows.md) cut a tenth of them, and lost more elsewhere.
- **The typical frame takes 2.3 times its limit,** and none of this changed that. Of its 75 ms, 31 pass inside the viewer's region.
- **Where two thirds are slow, speech is still lost.** Whether to lateness or to doubt of the clock has not been traced.

## Leads that came to nothing

**The mesh's own traffic.** Real nodes sent 60 kB/s of it, so it was counted by kind in the simulator, among 600 with four cameras. It is 140 to 270 kB/s while 600 join in 5 s, mostly announcements, load probes and the meeting's log.
By 16 s it is 10 kB/s, and 60 datagrams a second of bare timings. So the rest on real hosts probably comes with links that keep being opened, and not with the meeting's size.

## Wide datagrams, and speech first

**The question for many machines:** do datagrams of 1,444 bytes, and speech that goes round stalling nodes, gain at full size what they gain in the simulator?

Each row is a pair of runs on the same 48 hosts, as **08790707 → new.** No run played a wrong or late frame.

| new | hosts, seed | nodes on hosts that lag, % | pairs served, % | sound pairs, % | speech, % | datagrams a node and second |
| --- | --- | --- | --- | --- | --- | --- |
| c76c97af | as found, 41 | 16 → 25 | **75 → 56** | **88 → 78** | 99.2 → 99.4 | 3,390 → 3,230 |
| c5b42f8d | as found, 45 | 6 → 4 | 88 → 87 | 96.9 → 94.8 | 99.7 → 99.6 | 3,400 → 3,040 |
| | as found, 46 | 4 → 13 | **90 → 79** | 94.9 → 94.4 | 99.7 → 99.6 | 3,390 → 3,120 |
| | two thirds slowed, 47 | 6 → 11 | 3 → 8 | 4 → 10 | **87.4 → 96.2** | 3,700 → 3,370 |

**Speech gains where most hosts are slow, and datagrams fall by a tenth. Pairs gain nothing,** and may have lost a point or two among the sound. A node takes 0.13 of a core, as before.
Two more pairs on seed 41, with slowed hosts, were void: some hosts' network had broken. In the one whole run of those, with a quarter slowed, c76c97af served 34% of pairs and 97.3% of speech.
Three pairs with 0b461da8 served no pair at all, since [the compiler had kept every camera at its floor](build-time.md#a-wider-rule-and-a-compilers-wrong-code). Beside them 08790707 served 44 and 52% on hosts as found, of which 27 to 31% lagged.

| c5b42f8d | the limit | seed 45 | 46 |
| --- | --- | --- | --- |
| a frame at a viewer, ms: typical / slowest 1% | 33 / 79 | 73 / missed | 75 / missed |
| half of its viewers have played it |  | 71 / 107 | 73 / 109 |
| 90% have |  | 97 / missed | 101 / missed |
| the last has | 86 / 100 | missed / missed | missed / missed |
| phase 1: another region's first viewer has |  | 43 / 87 | 44 / 86 |
| phase 2, from then: half of that region |  | 30 / 56 | 31 / 57 |
| phase 2: 90% of it |  | 40 / missed | 43 / missed |
| phase 2: its last |  | 73 / missed | 75 / missed |
| the start: s until half, 90% and all nodes have every picture | 0.3 | 2.1, 3.7, 34.9 | 2.3, 2.9, 46.3 |
| a node computes, % of its time: typical; 90th percentile | | 8.9; 13.6 | 9.2; 13.4 |
| is in the kernel | | 3.3; 6.6 | 3.3; 6.8 |
| waits for a core | | 3.3; 7.8 | 3.8; 10.6 |
| waits for the disk, if the kernel counts that | | 0.0; 0.0 | 0.0; 0.0 |
| sleeps until its next turn | | 84.3; 88.7 | 82.8; 88.0 |
| who was last: on a host that lags, % of frames; of nodes | | 62; 4 | 62; 13 |

## Where sound pairs are lost

**The question for many machines:** one pair in twenty is unserved though both its ends are on hosts that keep time. Which frames does it miss, and why? One machine cannot hold 600 nodes, and its late nodes are all late together.

[The answer](sound-pairs.md) is the doubt of clocks, shed tiles, and chains of gateways that outlast a stall.

**The next question for many machines:** what do all changes since 374181e1 gain together, on hosts as they are found and on slowed ones? And does `real-call` hold now that a host's room follows its processor?

This was the poorest lot of hosts so far: as they were found, two nodes in five were on one that lagged. Each row is a pair of runs on the same 48 hosts, as **374181e1 → 2ce7e83b,** plain builds under the new lab. No run played a wrong or late frame.

| hosts, seed | nodes on hosts that lag, % | pairs served, % | sound pairs, % | frames played, %: sound pairs | speech, % | datagrams a node and second | cores a node | `rate_kbps` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as found, 61 | 52 → 41 | 1.0 → 15 | 4 → 40 | 88.7 → 96.2 | 76.2 → 88.0 | 3,810 → 3,260 | 0.159 → 0.147 | 72 → 292 |
| as found, 62, the new one first | 42 → 38 | 2.6 → 26 | 6 → 48 | 85.7 → 96.8 | 86.6 → 96.6 | 3,820 → 3,240 | 0.159 → 0.148 | **307 → 182** |
| two thirds slowed by 30% as well, 63 | 42 → 52 | 0.2 → 1.6 | 1 → 5 | 58.8 → 75.2 | 47.3 → 76.9 | 3,340 → 2,950 | 0.135 → 0.123 | 114 → 230 |

In both new runs on hosts as found, a host or two fell silent for over a second, which the judge takes for a cut and excuses for a while. That flatters them a little.
**The new node wins each pair, and is far from every goal on such hosts.** It also takes longer to show every picture: half of the nodes had them after 12.2 s on seed 62, against 5.4. That has not been traced; shed tiles would explain it.

| seed 62 | the limit | 374181e1 | 2ce7e83b |
| --- | --- | --- | --- |
| a frame at a viewer, ms: typical / slowest 1% | 35 / 79 | 101 / missed | 93 / missed |
| half of its viewers have played it, typical | | 98 | 90 |
| 90% have, and the last | 85 | missed | missed |
| phase 1: another region's first viewer has | | 56 | 52 |
| phase 2, from then: half of that region; 90% | | 43; missed | 38; 87 |
| a node computes, % of its time: typical; 90th percentile | | 10.6; 16.3 | 10.2; 15.6 |
| is in the kernel | | 3.9; 8.0 | 3.6; 7.1 |
| waits for a core | | 11.2; 21.2 | 10.1; 16.9 |
| sleeps until its next turn, typical | | 73 | 77 |
| who was last: on a host that lags, % of frames; of nodes | | 64; 42 | 85; 38 |

**The hosts decide more than the code does.** On four other lots of the same day, b0bc1c82 served 50 and 89% of pairs, and with tracing or trial rules 41 to 95%. In the run with 50%, the hypervisor took up to 42% of a host's cores, and about 15% on average.
So only runs in turn on one lot can be compared, and even then the hosts that lag change between the two. One such pair, b0bc1c82 against the mends of the load probe, gave **89 → 81%** of pairs and 97.7 → 95.9% of sound ones. On a good lot the code since b0bc1c82 has therefore shown no gain.

`real-call` on the poor lot, seed 34, served 11% of pairs before its failure and 4% after, with 82 and 78% of speech. b0bc1c82 had served 19 and 3% on one other lot, and 3 and 2% on another. No gain shows there either.

## The brakes on spares, and the last figures

**The questions for many machines:** did the changes since b0bc1c82 lose pairs, as one pair of runs suggested? Uplinks are only 55 to 60% full on real hosts, so do the brakes on spares, and the shedding of tiles,
help there or harm, when all nodes go without them? And how do the finished programs, as users get them, run the daily call, `thousand`, `real-call` and `surge-call`?

[The first two are answered](sound-pairs.md#the-brakes-taken-off-for-all): no loss shows, and the brakes help. For the third, these were played in turn on one lot of 48 hosts, under d77f9b94's lab.
*Plain* is d77f9b94 built as 374181e1 was, and *guided* is the same code as users get it, optimised by a profile. No run played a wrong, late or misordered frame, or breached a cap. The lab called none valid.

| hosts, seed | program | nodes on hosts that lag, % | pairs served, % | sound pairs, % | speech, % | datagrams a node and second | cores a node | `rate_kbps` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as found, 81 | 374181e1 | 19 | 37.1 | 54.4 | 96.1 | 3,900 | 0.159 | 117 |
| | plain | 17 | 83.5 | 97.7 | 99.5 | 3,020 | 0.137 | 400 |
| | guided | 15 | 87.4 | 97.5 | 99.6 | 3,040 | 0.124 | 395 |
| as found, 82 | 374181e1 | 15 | 44.9 | 57.5 | 96.9 | 3,760 | 0.152 | 255 |
| | plain | 17 | 70.3 | 86.5 | 99.1 | 3,120 | 0.142 | 400 |
| | guided | 17 | 76.1 | 90.9 | 99.4 | 3,090 | 0.126 | 394 |
| as found, 83 | 374181e1 | 17 | 72.0 | 89.0 | 97.8 | 3,650 | 0.152 | 225 |
| | plain | 10 | 88.5 | 98.5 | 99.7 | 3,060 | 0.138 | 400 |
| | guided | 8 | 87.4 | 96.5 | 99.7 | 3,050 | 0.123 | 378 |
| two thirds slowed by 30%, 84 | 374181e1 | | 1.2 | | 85.7 | 3,740 | 0.144 | 181 |
| | plain | | 6.2 | | 98.2 | 3,360 | 0.137 | 394 |
| the same, 85 | 374181e1 | | 2.4 | | 85.5 | 3,760 | 0.143 | 177 |
| | plain | | 8.5 | | 97.9 | 3,290 | 0.136 | 396 |
| the same, 86 | 374181e1 | | 1.2 | | 82.4 | 3,730 | 0.144 | 211 |
| | plain | | 6.8 | | **93.5** | 3,290 | 0.135 | 355 |

With two thirds slowed the lab marked only 10 to 15% of the nodes as lagging, so its sound pairs (1 to 3%, and 7 to 10) mean nothing there. A guided 374181e1 was not played.

**The new node wins all six pairs.** As found, it serves 81% on average against 51%, and 99% of speech on every seed. Sound pairs miss their 99% on all three, and with two thirds slowed speech misses its 95% on one.

| ms: typical / slowest 1% | the limit | 374181e1: seeds 81, 82, 83 | guided: the same | `thousand`, guided, seed 88, on 80 hosts | `real-call`, guided, seed 87 |
| --- | --- | --- | --- | --- | --- |
| **pairs served, %** | 100 | **37, 45, 72** | **87, 76, 87** | **82** | **35,** and 15 after the failure |
| sound pairs; speech, % | | above | above | 86; 99.8 | no host lagged; 91, and 90 |
| **a frame at a viewer** | **32 to 34 / 76 to 82** | 86, 83, 78 / missed | **75, 78, 73** / missed | 79 / missed | 91 / missed |
| half of its viewers have played it | | 84, 80, 76 / missed | 74, 76, 71 / 107, 112, 117 | 77 / 115 | 97 / missed |
| 90% have | | 120, 111, 105 / missed | 102, 108, 99 / 132, missed, missed | 103 / missed | missed |
| the last has | 86 to 89 / 99 to 103, and 67 / 97 in `real-call` | missed | missed | missed | missed |
| phase 1: another region's first viewer has | | 49, 48, 45 / missed, 118, missed | 44, 44, 43 / 83, 87, 95 | 46 / 86 | 78 / missed |
| phase 2, from then: half of that region | | 36, 34, 33 / missed, missed, 68 | 32, 33, 31 / 53, 56, 59 | 32 / 50 | 18 / missed |
| 90% of it, typical | | 58, 52, 49 | 45, 48, 43 | 45 | 41 |
| its last, typical | | missed, missed, 87 | 78, 86, 75 | 88 | 57 |
| the start: s until half of the nodes have every picture | 0.3 | 8.6, 10.4, 6.6 | 2.6, 2.7, 2.6 | 3.2 | 3.8 |
| until 90% have | | 24, 13, 9.1 | 4.4, 5.1, 3.4 | 6.2 | 19 |
| until all have | | never | 47, never, 19 | 25 | never |
| a node computes, % of its time: typical; 90th percentile | | 10; 15 to 17 | 8; 12 | 8; 14 | 28; 54 |
| is in the kernel, mostly sending and receiving | | 4; 8 | 3.5; 7 | 3.5; 7 | 13; 25 |
| waits for a core | | 6 to 7; 19 to 23 | 3 to 4; 12 to 16 | 4; 12 | 7; 14 |
| waits for the disk | | 0 | 0 | 0 | 0 |
| sleeps until its next turn, typical | | 77 to 79 | 83 to 85 | 84 | 50 |
| **who was last:** on a host that lags, % of frames; of nodes | | 60 to 80; 15 to 19 | 71 to 88; 8 to 17 | 58; 5 | mobile guests: 28; 13 |

**What stands in the way.** The typical frame takes 2.3 times its limit, and its last viewer misses it. That viewer is on a slower machine four times in five. Such a viewer plays 85 to 87% of its frames, and 26 to 43% of its pairs are served.
The nodes mostly sleep, so more cores would not help: a frame has about 75 ms to spare, and a host's stalls take that. [Spares for all](sound-pairs.md#the-brakes-taken-off-for-all) made it worse.

**`real-call` is not explained by slow hosts alone.** No host counted as lagging in that run, and it still served 35% where the simulator serves 87 to 97. A useful byte cost 3.5. On another lot f408de69 served 43%, with its busiest node at a whole core. The rest was not traced.

**`surge-call`,** guided, on 144 hosts with both `--share` flags, seed 89: **49% of all pairs and 58% of sound ones,** where the goal is 95. 374181e1 had served 33% of all, on other hosts. It served 64% before its failure and 59% after, with 97.5% of speech overall.
Members' cameras served 58 to 64% of their pairs, laptops' 36% and mobile guests' 15%. `rate_kbps`, which goes by the worst camera, was next to 0. A useful byte cost 3.5. No frame was wrong or late.
