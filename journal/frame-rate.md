# A shortage of processor costs rate, and then frames a second

**The problem.** When many real nodes shared too few cores, each late node lowered the upload that it offered. Its neighbours were just as late, so work only moved among them, through more relays.
Rates stopped falling at about 155 kbit/s, and a lower rate frees little: a frame costs a signature and a datagram at any size. A limit that had once been too much was then kept for five minutes.

## The rule
The processor is one more uplink. Each feed states its sender's load. A viewer takes the lower of its own and its upstreams' median, and reports the fair rate for that, by the same signed reports and quorum as any other.
So the source's target does the integrating, and no node keeps a share of its own that could wind up or be slow to come back. An earlier trial kept one, cut too deep, and climbed 2% a second.

Below the floor the target goes on as a *level*, which is the rate whose load is that of the floor with fewer frames. The fair rate, the target's steadiness and the viewers' ration needed no change, and a shortage of upload now takes the same steps.

The limit is a new notice, since clients must skip those that they do not know. A longer `target` would have broken them. Having viewers drop temporal layers was the other way, but not every encoder has layers, and gateways take them all.

## Which sign
The wait of datagrams in the socket was the first guess, and it hardly tells. Real nodes, 20 cameras, two cores:

| nodes | wait | played |
| --- | --- | --- |
| 25, on 79% of the cores | 2.4 ms | 98.3% |
| 38 | 3.6 to 4.2 ms | 98% |
| 38 | 4.6 to 5.4 ms | 69 to 91% |

Half of a batch is in every wait, and a longer `--batch-ms` would have read as a shortage. How late each turn begins has neither fault, so the load goes by that, and by the wait only from 9 ms.

## Parity
The 98.3% above was not lateness. An overrun during the start had turned parity off for 10 s, and 10 more to fade. In a shared shortage that is the wrong thing to give up.
Simulated: 36 peers whose hosts, 90% busy, run at 0.6 of their speed for 28 s. One seed each.

| design | played during the shortage | rate | after relief |
| --- | --- | --- | --- |
| ceilings, as before | 93 to 99.9% | 190 to 390, swinging | still 208 after 13 s |
| fair rate by the wait; parity off while overrun | 95% | 400: without parity it fitted | 99% after 12 s |
| the same, with parity always kept | 50 to 99.9% | swings widely | 361 after 13 s |
| **fair rate by late turns; parity yields only above the goal** | 98.9%, with one second of 87% | 100 to 375 | 400 after 3 s |

Parity is the quick lever and rate the slow one. Parity yields at once, and rates go on falling until it has come back.

## On real processes
The same 20 cameras on two cores of a machine that had other work. The nodes were then given four cores.

| nodes | played | rate | after relief |
| --- | --- | --- | --- |
| 25, which fill 79% | 99.95% | 400 | |
| 31 | 98.4%, with seconds of 92 and 84% | 105 to 302, swinging | |
| 38 | 99.2%, with one second of 86% | 100, with fewer frames | 400 after 4 s |
| 38, taking room by the root of what the load shows (not kept) | 99.2%, with one second of 94% | 100, with fewer frames | 360 after 9 s |
| 38, by the wait (not kept) | 69 to 98% | 117 to 393 | 400 after 6 s, but 97% played for 11 s |

One run each. Frames that a source leaves out are not counted as missed.

## What is left
Rates swing while a shortage lasts. The fair rate assumes that load goes with the rate plus 80 kbit/s, but a processor's goes mostly with frames, so a step from 10 to 30 a second costs far more than it reckons.
