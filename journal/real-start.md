# The daily call's start, on 600 real processes

**The question.** At 5079439 the daily call served 1 to 5% of its pairs on 600 real processes when its cameras came on together, and 99.99% when they came on one by one.
Does the governor bring it through that start? One machine of 32 cores carries only 100 nodes, and the collapse grows with the number of links, so only many machines can tell.
The earlier runs used 48 hosts of 8 cores and one for the record, and 24 were too few. These use the same.

The hosts are virtual machines that others share, and their speed differs by up to a factor of two. A run is valid only if the lab itself was under 10 ms late at the 99.9th percentile.
No run played a wrong, misordered or late frame, or breached a cap.

| code | scenario, seed | pairs served | on time | lowest rate | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- | --- |
| a governor that grants everything | `daily-call`, 1 | 2.8% | 97.86% | 301 | 4.9 s | 29.3 ms, not valid |
| the governor's first trial | `daily-call`, 1 | 99.01% | 99.75% | 400 | 2.8 s | 13.9 ms, not valid |
| | `daily-call`, 2 | 99.56% | 99.92% | 400 | 0.5 s | 10.2 ms, not valid |
| | `daily-call-jolted`, 1 | 84.1% | 98.75% | 400 | 1.6 s | 19.6 ms, not valid |

The first row shows that these hosts do collapse. In the jolted run one host had 6.8 of its 8 cores busy, and was late in 67 of the 100 s. Parity was still 1.7 times its calm level 20 s after the cut had healed.

A second cluster played the governor's second trial. It was slower: a host had 4.6 to 4.9 cores busy on average, against 3.7 to 4.4, and several were late for 15 to 45 s. No control was run on it, which was a mistake, so the two trials cannot be ranked by these figures.

| scenario, seed | pairs served | on time | lowest rate | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| `daily-call`, 1 | 54.6% | 97.76% | 400 | 9.8 s | 25.4 ms, not valid |
| `daily-call`, 3 | 74.1% | 98.38% | 400 | 10.7 s | 26.0 ms, not valid |
| `daily-call-jolted`, 1 | 77.8% | 98.06% | 396 | 7.3 s | 25.3 ms, not valid |

## The lab's own packets

Of a host's 5 busy cores, the nodes took 1.5 and the lab 0.7. The rest went to the network between the hosts, and it was busy with 2.6 cores at a seventh of the traffic. The lab sent each datagram on at once, so most had a packet to themselves.
**The question:** if datagrams wait to share a packet, are the runs valid, and does the old code still collapse?

Each datagram waited for a quarter of the time that it had left, and 8 ms at most. These ran in turn on a third cluster:

| code | packets | scenario, seed | pairs served | on time | longest freeze | busy cores a host | the lab's lag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| second trial | as before | `daily-call`, 1 | 90.9% | 99.38% | 2.7 s | 4.15 | 14.1 ms, not valid |
| second trial | shared | `daily-call`, 1 | **99.97%** | 99.93% | 0.5 s | 3.71 | 7.7 ms |
| second trial | shared | `daily-call-jolted`, 1 | 99.70% | 99.75% | 0.9 s | 3.83 | 6.3 ms |
| the node of 5079439 | shared | `daily-call`, 1 | 99.52% | 99.74% | 44.9 s | 3.79 | 19.6 ms, not valid |

So sharing makes runs valid, and **also takes away most of the collapse**: the old node then lost one viewer for good, and sent a sixth more datagrams, but served the rest. That makes it an easier test.
It is therefore a flag, `--share-packets`, and the start is still judged without it. The guess that it would save a host two cores was wrong: it saved 0.4.

## Three versions on one slow cluster

`daily-call`, seed 4, in this order, with packets as before. No run was valid.

| code | pairs served | on time | lowest rate | longest freeze | datagrams a host | busy cores a host |
| --- | --- | --- | --- | --- | --- | --- |
| third trial, with no surcharge on spares | 47.7% | 95.93% | 372 | 21.8 s | 2.80 million | 5.13 |
| that, with a trial of the downlink's budget and of fewer frames a second | 10.5% | 88.64% | 100 | 35.0 s | 3.38 million | 5.48 |
| first trial | 84.0% | 98.74% | 400 | 16.4 s | 2.59 million | 4.86 |

In each, at least one host was late for over half a minute. The first and third runs grew calmer all the while. The second relapsed at about 40 s.

The second row had deleted the downlink's strain, whose delay had also held parity back behind a shared queue: a node sent 390 kB/s of it, not 280. With that brake back, and no change to frames a second, these ran in turn on a fifth cluster, on seed 5:

| code | pairs served | on time | lowest rate | longest freeze | datagrams a host | the lab's lag |
| --- | --- | --- | --- | --- | --- | --- |
| first trial | 95.2% | 99.49% | 400 | 0.9 s | 2.49 million | 16.5 ms, not valid |
| fourth trial, with the downlink's budget | 92.4% | 99.38% | 400 | 1.0 s | 2.57 million | 15.9 ms, not valid |
| fourth trial, which judges lateness by two thirds of the neighbours | 94.5% | 99.43% | 400 | 1.5 s | 2.59 million | 19.0 ms, not valid |

These differ by less than one version does from run to run.

## The merged code

**The question:** does the code that has the governor, the downlink's budget and the mends of freezes together serve 99.5%, beside the old node on the same hosts?

No run was valid. On each of these clusters some host was late for 19 s or more of every run.

| cluster | code | scenario, seed | pairs served | on time | lowest rate | longest freeze | busy cores a host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sixth | with the downlink's budget | `daily-call`, 6 | 81.4% | 98.59% | 400 | 3.8 s | 4.78 |
| | the node of 5079439 | `daily-call`, 6 | 2.5% | 88.99% | 145 | 44.9 s | 5.27 |
| | with the budget | `daily-call`, 7 | 90.4% | 99.04% | 400 | 6.9 s | 4.45 |
| | | `daily-call-jolted`, 6 | 90.7% | 99.12% | 400 | 0.8 s | 4.48 |
| | with the budget, and shared packets | `daily-call`, 8 | 93.6% | 99.25% | 400 | 11.0 s | 4.49 |
| seventh | without the budget, which [was left out](unfinished.md) | `daily-call`, 9 | 4.8% | 86.33% | 256 | 44.9 s | 5.54 |
| | | `daily-call`, 10 | 30.4% | 92.84% | 334 | 28.2 s | 5.35 |
| | | `daily-call`, 11 | 15.9% | 91.64% | 380 | 40.3 s | 5.39 |
| eighth | without the budget | `daily-call`, 12 | 97.1% | 99.60% | 400 | 7.6 s | 4.51 |
| | with it | `daily-call`, 12 | 87.6% | 99.13% | 400 | 3.0 s | 4.36 |

The eighth was to tell whether the seventh's collapse came from leaving the budget out. By that one pair it did not. The seventh had some older processors, as the third and fourth had.

**The answer is no.** The call now keeps its rate on hosts where the old node collapses, but a few hosts that stay late still cost everybody frames, and on the slowest it collapses as before.
Viewers do not get away from a gateway or relay that stays late, and such a node sheds no work. A node that costs less would help most.

## Nodes that stay late

**The question:** if a node that stays late sheds its work for others, do the rest keep their frames? One machine cannot tell, since all its nodes are late together.

| in this order, on one cluster | seed | pairs served | on time | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| a80ff30a, which sheds | 21 | 50.8% | 97.01% | 9.5 s | 27.4 ms, not valid |
| its parent | 21 | 97.7% | 99.63% | 2.7 s | 11.2 ms, not valid |
| a80ff30a | 22 | 95.2% | 99.49% | 5.1 s | 17.6 ms, not valid |

That shows no gain, and perhaps a loss. As the cameras come on, a node still sends 1,750 datagrams a second for the mesh alone, which is half of a healthy call's.

**The question:** do a quieter mesh and cheaper signatures bring the start through, beside that parent on the same hosts?

| in this order, on one cluster | scenario, seed | pairs served | on time | lowest rate | longest freeze | cores a node | the lab's lag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5ac06b0d, that parent | `daily-call`, 23 | 79.6% | 96.93% | 369 | 31.9 s | 0.140 | 44.8 ms, not valid |
| 438e4837 | `daily-call`, 23 | 93.2% | 99.50% | 400 | 4.0 s | 0.112 | 19.2 ms, not valid |
| | `daily-call`, 24 | 95.1% | 99.48% | 396 | 2.1 s | 0.115 | 21.4 ms, not valid |
| | `daily-call`, 25 | 99.93% | 99.86% | 400 | 1.2 s | 0.108 | 11.7 ms, not valid |
| | `daily-call-jolted`, 23 | 89.4% | 99.10% | 376 | 1.8 s | 0.119 | 17.4 ms, not valid |

None collapsed, one reached 99.5%, and none was valid. The first run was the worst on both of these clusters, whichever code it had, so a fresh host may be slower and the comparison is weak. Pairs served follow the lab's own lag.

## A cheaper lab

**The questions:** once the lab's switch is cheap, are the runs valid, and does the call then serve 99.5% where the old node still collapses? And what do 2,000 people, 1,600 of them guests, meet on real processes? One machine carries neither.

All of these had `--share-memory`, so a node's datagrams did not cross its host's kernel on the way to the switch. That makes a host's work lighter than in the runs above.

| at 7cb32a7a, in this order | hosts | pairs served | on time | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| `daily-call`, 31, with shared packets | 48 | 99.37% | 99.89% | 0.3 s | 8.4 ms, valid |
| `daily-call`, 32 | 48 | 99.82% | 99.94% | 0.6 s | 5.4 ms, valid |
| `surge-2000`, 31, with shared packets | 68 | 71.8% at the peak, 86.7% after the failure | 98.45% | 2.7 s | 9.8 ms, valid |

| at 466db8aa, in this order, on 48 other hosts | pairs served | on time | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- |
| `daily-call`, 41 | 100% | 99.96% | 0.5 s | 4.7 ms, valid |
| `daily-call`, 42 | 100% | 99.95% | 0.4 s | 4.8 ms, valid |
| `daily-call`, 43 | 97.95% | 99.83% | 0.6 s | 9.2 ms, valid |
| `daily-call-jolted`, 41 | 99.91% | 99.79% | 52 s | 6.3 ms, not valid: nothing from one host arrived after 35 s |
| the node of 5079439, 41 | 96.24% | 99.65% | 17.6 s | 8.6 ms, not valid |
| `daily-call`, 44, without shared memory | 95.65% | 99.43% | 15.2 s | 31.3 ms, not valid |

**The runs are now valid, and two of three served everybody and kept every promise.** But the old node no longer collapses either in this lighter lab, so much of the gain is the lab's.
With kernel sockets the same hosts are still too slow. The two good runs wasted 5.6 and 6.1% of coded bytes, where the scenario allows 5.

| `surge-2000` at afe1a689, on 90 hosts, with shared memory | pairs served | after the failure | on time | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| seed 31 | 99.64% | every expectation met | 99.86% | 1.2 s | 5.9 ms, valid |
| seed 52 | 97.39% | 95.7%, and `recovery_s` 15.8 | 99.76% | 0.9 s | 7.0 ms, valid |

Seed 31 had been studied since its first run, and 52 was fresh. The code, the number of hosts and shared packets all changed since then, so their gains are not told apart.

## The jolt

**The question:** does the jolted call hold on 600 real processes, and was the host that fell silent an accident? It has had no valid run, and one machine cannot carry it.

| `daily-call-jolted` at 7d4a200d, plain build, shared memory | pairs served | on time | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- |
| seed 61 | 83.7% | 98.76% | 2.0 s | 16.7 ms, not valid |
| seed 62 | 97.0% | 99.50% | 1.8 s | 11.9 ms, not valid |

No host fell silent, and the cameras kept their full rate. But thirteen hosts of the first run lagged by 10 to 80 ms, one of them with only three of its eight cores busy, so they were stalled from outside.

## With fewer links, and guests' cameras mended

**The questions:** do the daily call and the jolted one hold with dozing links? Do 2,000 people now serve 97% after their failure on fresh seeds, and if so, what do 5,000 meet? One machine carries none of them.

| at bf2e8430, on 48 hosts, with shared memory | pairs served | on time | longest freeze | useless bytes | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| `daily-call`, 71 | 100% | 99.97% | 0.3 s | 6.4% | 1.7 ms, valid |
| `daily-call`, 72 | 100% | 99.99% | 0.1 s | 5.2% | 1.4 ms, valid |
| `daily-call`, 73 | 100% | 99.98% | 0.2 s | 7.0% | 1.3 ms, valid |
| `daily-call-jolted`, 74 | 99.85% | 99.89% | 1.3 s | 7.4% | 1.4 ms, valid |

The three daily calls kept every promise. In the jolted one, two listeners played 97.5 and 97.9% of some speech. These hosts lagged less than any before, so the gain may be theirs and not the code's.
The meetings of 2,000 and 5,000 were not played.

## Thousands, with guests' frames routed by their true age

**The questions** that the last runs left: does the jolted call hold three times of three? Do 2,000 people serve 97% after their failure on two fresh seeds, and if so, what do 5,000 meet? One machine carries none of them.

| plain builds, with shared memory | hosts | pairs served | longest freeze | useless bytes | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| `surge-2000`, 901, at eeefa4e2 | 90 | 98.7% at the peak, 96.9% after the failure | 6.7 s | 35% | 15.6 ms, not valid |
| `daily-call`, 911, at 2e3eb6c8 | 48 | 99.96% | 1.6 s | 8.5% | 6.7 ms, valid |
| `daily-call`, 912 | 48 | 100% | 0.2 s | 6.7% | 7.3 ms, not valid |
| `daily-call`, 913 | 48 | 99.93% | 0.3 s | 6.1% | 5.8 ms, valid |
| `daily-call-jolted`, 921, at 2e3eb6c8 | 48 others | 81.9% | 6.3 s | | 17.1 ms, not valid |
| `daily-call-jolted`, 922 | 48 others | **81.0%,** and 64% from 79 s on | 2.4 s | | 8.4 ms, valid |
| `daily-call-jolted`, 923 | 48 others | 92.0% | 2.5 s | | 10.3 ms, not valid |

No frame was wrong or late, and no cap was breached. Two more runs of `surge-2000` gave no result, probably because half of their hosts gave up waiting for the other half.

## The jolt, old against new

**The question:** the jolted call served 99.85% at bf2e8430, and 81% in a valid run at 2e3eb6c8. Is that the code or the hosts? Only both builds in turn on the same hosts can tell.

| `daily-call-jolted`, plain builds, the same 48 hosts, in this order | pairs served | from 79 s on | the lab's lag |
| --- | --- | --- | --- |
| 685cd686, seed 941 | 73.6% | 56.6% | 9.9 ms |
| bf2e8430, seed 941 | 87.5% | 87.7% | 12.3 ms |
| 685cd686, seed 942 | 97.2% | 95.5% | 5.3 ms |
| bf2e8430, seed 942 | 93.3% | 90.8% | 10.7 ms |

**It was the code, and both builds have the fault.** Once the cut had healed, each node dialled 16 to 30 times a second and sent half as many datagrams again, until the end. Quiet hosts had only hidden that. See [a full source](bug-full-source-taken-for-a-cut.md).

**The next questions:** does the mend hold on real processes? And does the meeting of 2,000, whose sources are as full, gain by it?

| plain builds, with shared memory, in this order | pairs served | longest freeze | the lab's lag |
| --- | --- | --- | --- |
| **with that mend alone** | | | |
| `daily-call-jolted`, 941, on 48 hosts | 99.93% | 0.8 s | 8.8 ms, valid |
| `surge-2000`, 951, on 90 | 96.7% at the peak, 96.3% after the failure | 2.2 s | 10.9 ms, not valid |
| **at fdcbe96c, on 48 slower hosts** | | | |
| `daily-call`, 961 | **2.8%,** at 350 kbit/s, with 92% on time | 18 s | 33.0 ms, not valid |
| `daily-call-jolted`, 971 | 44% | 52 s | 27.3 ms, not valid |
| four more | nothing measured | | not valid |
| **at fdcbe96c, on 48 others** | | | |
| `daily-call`, 961 | 97.49% | 1.5 s | 10.8 ms, not valid |
| `daily-call-jolted`, 971 | 97.64% | 1.5 s | 9.7 ms, valid |
| `daily-call`, 962 | 100% | 0.4 s | 6.4 ms, valid |
| `daily-call-jolted`, 972 | 99.94% | 0.6 s | 8.2 ms, valid |
| `daily-call`, 963 | 99.40% | 0.5 s | 7.6 ms, valid |

The slower hosts had about 5 busy cores each, where others have 3.5. From the 34th second of their second run, their own network was cut in two for good.
No frame was wrong or late, and no cap was breached. Only seed 962 kept promise 3 for every pair.

**The loop is gone:** six seconds after the cut, dials and route changes are near their usual. What is left goes with the hosts' lag, before the cut as after it. So 99.5% in three runs of three is not shown on this code.
The meeting of 2,000 gained nothing. Members' cameras served 99.3 to 99.6% of their pairs, laptops' 90% and mobile guests' 46%. It came before [the latest mends for those](guests-traced.md). 5,000 were not tried.

## The build that users get

**The questions:** the last runs had plain builds, and their misses went with the hosts' lag. Does the profile-guided build, which users get, hold where they did not? Do 2,000 people serve 97% after their failure now that guests' cameras have been mended, and if not, what do those cameras still lack? One machine carries none of them.

| `surge-2000` at cea024c3, on 90 hosts, with shared memory | pairs served at the peak | after the failure | of laptops' and mobile guests' cameras | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- | --- |
| seed 1001 | 96.5% | 97.9% | 95.3, 77.0% | 3.5 s | 20.4 ms, not valid |
| seed 1002 | 98.1% | 92.8% | 87.7, 90.8% | 2.3 s | 17.1 ms, not valid |

No frame was wrong or late, and no cap was breached. Of the hosts, 31 and 25 lagged by over 10 ms, some by 75 ms with half of their cores idle. So a lighter build cannot make such hosts count.
Mobile guests' cameras did better than the 46% before, but on other seeds and hosts.

**The question for 600** stays as above, and is put to 70ccca85.

| with shared memory; no run is valid | pairs served | on time | longest freeze | the lab's lag |
| --- | --- | --- | --- | --- |
| `daily-call`, 1011 to 1013, on 48 hosts | **27, 41, 39%** | 85, 89, 81% | 45 s each | 31, 34, 46 ms |
| `daily-call-jolted`, 1021 to 1023, on the same | **48, 15, 55%** | 91, 88, 91% | 50, 52, 31 s | 44, 30, 30 ms |
| `daily-call`, 1011, on 48 others | **17%** | 91% | 13 s | 27 ms |
| the same, with the node of cea024c3 | **54%** | 95% | 12 s | 21 ms |

**It is not answered.** In seed 1012 nine hosts lagged by 25 to 118 ms, and one got four fifths of its datagrams late. No frame was wrong or late, and no cap was breached.
The older node fails on such hosts too. It did better, in a run that lagged less, and one pair of runs cannot tell whether the code has a part in that.
Nine slow hosts of 48 cost every region over 30% of its pairs. That is the product's weakness, whatever made them slow: `overload/late-hosts` is the nearest scenario.

Simulated, the same code serves 100% on seeds 9501 to 9503, and keeps every promise.
