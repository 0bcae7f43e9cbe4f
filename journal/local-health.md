# Under overload, load goes down

**The problem.** `call-120` on real processes, with about half of the processor that it needs, played 60 to 70% of its speech. Each node changed 4 to 12 routes a second.
Cameras did slow down, but by their own search for a step, and only then did viewers shed tiles. A node's ceiling on its offer was lifted as soon as the shortage was shared. Three parts each had a reading of the processor.

All real runs are on 8 cores of a shared AMD EPYC, with the lab on the same cores, and with `call-120` or a copy with 100 members. The cores' speed varied by nearly a factor of two with the machine's other work, so compare only runs that are close together.

## Real processes, step by step

| rule, each added to the last | members | speech | frames | what it showed |
| --- | --- | --- | --- | --- |
| 374181e1 | 80; 100, twice; 120 | 93.6%; 89.1, 91.8%; 70.7% | 95%; 74, 90%; 34% | |
| One strain that integrates the median wait, with a target of 2 ms; pictures dropped unread in a backlog | 100 | 93.8% | 62% | The machine was full at a median wait of 1.5 ms. Gateways waited 50 to 120 ms, and shedding their own tiles did nothing for them. Cameras sped up again, since those who had shed them no longer voted. |
| A target of 0.8 ms | 100 | 97.9% | 79% | Nearly all misses came in two relapses. |
| A strained node offers three times what it receives; neighbours vote for those who have shed; the backlog is seen within 20 ms | 100 | 99.0% | 86% | No gateway was behind for over 0.2 s. But the price took speech's spares too, and strains stayed anywhere from 0.2 to 2. |
| Speech's spares at the line's price; strains drawn to the neighbours' median | 120 | 99.96% | 81% | |
| Slower steps and bisection, on slower cores | 120 | 97.6%, 87.9% | 36%, 36% | With a seventh of the tiles a node still took 0.05 of a core. The rest is by the turn. |
| Turns of 10 ms, and offers that doze, between those two runs | 120 | 98.9% | 65% | The two were not measured apart. |
| Relapses remembered | 100 | 99.97% | 91% | |
| Harm from 3% missed, and the tail's rules | 100; 120 | 99.5%; 95.1% | 88%; 69% | In the second, one speaker's frames came within 35 to 85 ms and were not played, for 20 s. That looks like doubt of its clock from an overloaded start, and was not traced. |

Then old and new in turn, with the new clocks. What a healthy call needs was not measured on these cores. At the 0.1 to 0.14 of a core for a node that others have shown, with the lab's share, 100 members need about twice the 8 cores. Speech, and frames in brackets:

| members, seed | 374181e1 | a target of 0.8 ms | 0.5 ms, which was kept |
| --- | --- | --- | --- |
| 120, 1 | 76.5% (42) | 98.9% (58) | |
| 120, 5 | | 98.0% (63) | 98.9% (54) |
| 120, 6 | | 98.5% (57) | 99.2% (57) |
| 100, 7 | 79.9% (81) | 99.1% (90) | 99.9% (86) |
| route changes a second | 3.6 to 5.2 | 0.3 to 0.4 | 0.3 |

48 members who lost five of their seven cores for 17 s played 30 to 55% of their speech for 2 s, then 97 to 99.9%, and were at 382 kbit/s 10 s after the relief. That is one run, and at full rate its lab was short of its one core.

**Linux hides a full machine from most of its nodes.** The scheduler favours whoever sleeps, so light nodes hardly wait, and the whole backlog falls on the few that send 3,000 to 5,000 datagrams a second.
Those are the gateways, on which everybody depends. Evening out the datagrams did more for speech than any shedding. All send as much as all receive, so a bound of three times what a node receives needs no model of the processor, and cannot make a region short.

## The controller

Simulated in `overload/short-of-cores`: frames on time, on seeds 1 to 4 or the first of them. 374181e1 plays 99.1 to 99.6%, at 226 to 297 kbit/s, and 96 to 99% of speech.

| rule | frames | what happened |
| --- | --- | --- |
| Rise by up to 1.5 a second; fall only with a wait far under its target | 95.1% | Safe, but 12 s after a shock of 2 s cameras were still at 225 kbit/s. |
| Fall quickly to where the last overload began | 81, 91% | One host of three shed its tiles to save 2% of its frames. |
| A tile goes only for one who misses over 4%, or once cameras are spent | 96.0 to 96.7% | Rates swung from end to end every 5 s: cameras answer 1.2 s late, and a wait saturates, so it does not say how much is too much. |
| Rise by 0.35 a second unless much is missed; go half-way back, then creep | 98.0 to 98.4% | It settles in 20 s, at about 280 kbit/s. Speech plays 99.97%. |

A model of a machine whose wait gives little warning (`LocalHealthTest`) still relapsed a fifth of the time. Nearing the last edge slowly brought that to 2 to 15%. Taking harm for granted after a relapse, and giving its first step time to show, brought it under 1%.

## Hosts that stall

A stall that drains at once leaves no standing wait, so each node also measures its *tail*. Simulated, on seed 1: all pairs served, and sound pairs in brackets.

| rule | `slow/busy` | `slow/stalls` | `slow/uneven-hosts` | its route changes a second |
| --- | --- | --- | --- | --- |
| the strain alone | 34% (45) | 60% (90) | 4% (5) | 7.0 |
| no spares and no flight where an end stalls, and patience with its probes | 44% (57) | 71% (95) | 24% (66) | 3.3 |
| that, and it counts as a straggler in every role | 38% (47) | 71% (95) | 19% (49) | 3.5 |

The three rules of the second row were not measured apart. With the tail counting only in the choice of relays and hubs, `busy` served 37 and 51% on seeds 2 and 3, against 32 and 36%. That was kept.

| the network's wait, on `slow/steal`, seed 2 | pairs | speech | `limits/jitter-beyond-20` |
| --- | --- | --- | --- |
| the median of 0.3 s, with a target of 12 ms | 72.6% | 98.1% | untouched |
| the mean of 0.7 s, and 5 ms | 77.1% | 98.8% | its jitter passed for a queue |
| the mean, less 0.6 of the spread, and 4 ms | 75.7% | 98.9% | untouched |

**What stands in the way of `busy`.** Its sound hosts pass 77 to 82% of the datagrams that they can, and their queues come in bursts of 20 to 70 ms that never stand. The surcharge on spares halves their parity, and far pairs miss 5 to 9%.
Without it they do worse: sound pairs play 90 to 95% of their frames, not 97 to 98%. Without any of the rules for pressure, `overload/shock-90` plays 82 to 86%, not 98%. So those rules stay beside the strain.
A pair is served only at full rate, so no shedding can reach that goal. It takes fewer datagrams for each frame.

## On 600 real processes

`daily-call` on 48 virtual machines, seed 13, in turn with 374181e1, one run each. This is the code before the last two rules. `lab/steal.py 30` makes a host slow.

| hosts made slow | speech, old | new | sound pairs served, old | new | route changes a second, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| none, though a third lagged | 79.0% | 96.4% | 22% | 53% | 5.9 | 1.7 |
| a quarter | 47.5% | 83.0% | 0% | 38% | 10.8 | 2.6 |
| two thirds | 53.6% | 61.5% | 0.1% | 2% | 6.2 | 3.2 |

**The goals of 99 and 95% are far off.** In the second run the nodes of the worst hosts sent a fifth of the others' datagrams and received a third to a half, so load did go down.
But their hosts stayed late in most seconds: a datagram there meets the stalls of the node's core, the lab's and the tunnel's, one after another. One of the four speakers reached sound hosts with 52% of its frames, and the other three with 94 to 95%.

## Wrong guesses

- **A datagram's wait in the socket as the reading.** Half a batch is in it. Where the simulator reported no turns, sound nodes read 1.25 ms, were drawn to their slow neighbours' strain, and played 30 to 50% of their frames.
- **Giving up after 3 s with all shed.** On a machine with a third of what it needed, nodes took a curable wait for incurable, and took their tiles back. It is now 10 s while frames are being missed.
- **Harm from 0.5% missed, and taken for granted by any node that sheds.** Thrift itself costs 1 to 2% of frames, so one busy machine among sound ones stayed thrifty for good. On 600 real processes that version served 0 and 31% of slow viewers' pairs, and 374181e1 13 and 91%, though the hosts changed too much between the runs to be sure.
  Harm now begins at 3%, and is taken for granted only where most neighbours shed too.
- **A wait of over 3 ms as enough by itself.** Three people on busy laptops would have slowed each other's cameras with every frame playing. A wait now counts only with misses, and only in a call that is large enough to be its cause.
- **A longer wait borne by a call that misses next to nothing.** It gained nothing in the simulator, the model relapsed 11 to 18% of the time, and 120 real nodes played 96.9% of their speech.

## The simulator

It now reports every turn's lateness, as the daemon does, and that no longer includes the turn's own work.

## What is next

- **Tiles are the price of speech, and sometimes too high a one.** 24 simulated peers on two hosts that fall to a fifth of their speed play all their speech from the third second, but 64% of their frames over the run. 374181e1 plays 99.7% and 90%.
  Those hosts serve turns in order, so a wait of 1.5 ms is harmless there. Under Linux it means that the gateways are drowning. A signal from the gateways could tell the two apart.
- **A deep shortage took 12 s to end,** in that same call, since the strain nears its last overload with care. It now drops the care when room comes that no shedding has made, which gives 8 s, and the model does not relapse. Dropping it whenever there was room near the edge relapsed up to a quarter of the time.

What came next is in [speech first](speech-first.md), which also changed the tail and the network's wait, and in [the table of peers](peer-health.md).

## The rules in detail

As they stood when [the manual](../docs/overload.md) was shortened.

Each node has one reading of its own machine and line (`governor/local_health`). Shedding goes by two waits, and a stall that drains at once hardly shows in either.

| wait | measured as | target while under 3% is missed | from 8% missed, or while most shed | before a tile goes, if under 4% is missed |
| --- | --- | --- | --- | --- |
| for a core | the median lateness of its turns, less the least ever seen | 3 ms | 0.5 ms | 12 ms or more, and 3 ms however much is missed until cameras have slowed |
| in the network | the mean of the least queue among five timings in a row, if the way out has as much. A transfer fills only one way. | 25 ms | 5 ms | 24 ms or more, and 12 ms however much is missed until cameras have slowed |

No wait counts while the node misses under 0.5% of its frames, unless most neighbours shed too, or while it takes under 250 datagrams a second.
Its **strain** rises while a wait is over its target, and falls while both are under. It is about the logarithm of the work that is shed.

| strain | what goes |
| --- | --- |
| 0 to 0.3 | **Remedies.** Budgets shrink as for a late node. Pictures buy no spares for their misses. An upstream gets a deadline longer to answer. The node offers at most three times what it receives, or 5 Mbit/s, so prices count datagrams too. |
| 0.3 to 1.1 | **Rates and frames a second,** of [all cameras](../docs/rates.md), if most viewers are this far. The node wakes every 5 ms. |
| 1.25 to 4 | **Its own pictures:** top layers, then large sizes, then tiles from the end of the user's list, down to a sixteenth. It asks for their repair late and once. From 1.4 it wakes every 10 ms. |

- Speech and the node's own frames are never shed. A strained node that has not got near the end of its socket for 20 ms drops pictures' datagrams unread, if they have waited 15 ms.
- After an overload the strain goes half-way back, and creeps on from there. Once there is plainly room it is gone within 10 s.
- Machines that are short together draw each other to the same strain.
- A wait that stays when all has been shed is accepted, and the pictures come back.
