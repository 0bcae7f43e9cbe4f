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

## Wrong guesses

- **A datagram's wait in the socket as the reading.** Half a batch is in it. Where the simulator reported no turns, sound nodes read 1.25 ms, were drawn to their slow neighbours' strain, and played 30 to 50% of their frames.
- **Giving up after 3 s with all shed.** On a machine with a third of what it needed, nodes took a curable wait for incurable, and took their tiles back. It is now 10 s while frames are being missed.

## The simulator

It now reports every turn's lateness, as the daemon does, and that no longer includes the turn's own work.
