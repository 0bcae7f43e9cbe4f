# Fewer datagrams: the second and third designs

**The problem.** A node in the daily call sent 3,140 datagrams a second, and the goal was 2,200. [Fat flows](flows.md) were the first design, and lost.

**The answer.** The second design, **wide datagrams**, is the default: a tenth fewer, at no cost in delay or recovery. The third, **collectors**, saves another tenth, but
twice as many frames are missed when relays die. It is kept as [a patch](patches/collectors.patch). **Neither reaches 2,200, nor do both together.**

## The arithmetic

A viewer takes 1,170 frames a second, of 1,750 sealed bytes on average, and 200 of speech. By the four traces:

| largest symbol, bytes | symbols a second | if every one were full | frames of 1, 2, 3 and more symbols, % |
| --- | --- | --- | --- |
| 1,136, as it was | 2,438 | 1,803 | 18, 64, 14, 4 |
| 1,300 | 2,236 | 1,575 | 26, 62, 9, 2 |
| 1,376, about as now | 2,142 | 1,488 | 31, 59, 8, 2 |
| 1,420, with no room for any header | 2,087 | 1,442 | 34, 57, 7, 2 |

With speech that is the 2,617 that had been counted. Each frame wastes over half a datagram, whatever their size, and only another frame can fill that.
A gateway has about 100 frames a second for a viewer, so two meet in a turn one time in five. A relay has about 20.

Simulated figures below are of two regions of 50 members, 80 ms apart, with the daily call's lines and 40 cameras: seed 1, with 4 s scored, one run each.
With wide datagrams, a node's were:

| symbols over 720 bytes | shorter, and speech | requests | answers | spares; mixes | bare timings | the mesh's others | offers | other routing | probes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,926 | 378 | 159 | 94 | 84; 17 | 67 | 31 | 47 | 60 | 6 |

## Wide datagrams

A datagram may have 1,444 bytes on a link that has proved it, which fits PPPoE even over IPv6. The lab's paths carry 1,500, as before. [The protocol](../docs/protocol.md#wide-links) has the rules.

- **Finding the MTU costs next to nothing.** A link probes only when it has a long record to send. After that, a few datagrams that go anyway are padded by about 50 bytes, and one bit beside a timing confirms them.
  A path that narrows in silence is found within 1.5 s, even if it narrows by one byte. Until then its longest symbols are lost.
- **A narrow link splits** what is too long. That was [the reason not to build this](small-mtus.md), but only a symbol in four is that long.
- **Any number of records share a datagram,** not two. That was not measured by itself here, and had given under 1%.

| | datagrams a second | p50, p99, ms | on time, % | upload per useful byte |
| --- | --- | --- | --- | --- |
| before | 3,111 | 62.7, 114.7 | 99.985 | 1.268 |
| symbols of 1,348 bytes, which leaves room for the longest header (counted from 7 s, not 9) | 2,871 | 62.9, 114.5 | 99.989 | 1.263 |
| **of 1,380;** a record with over 15 seats may be split | **2,785** | 62.0, 113.3 | 99.985 | 1.262 |
| the busiest tenth dies: before | 3,532 | | 98.48 | 1.361 |
| and with wide datagrams | 3,157 | | 98.52 | 1.356 |
| `lines/mtu`, seeds 1 and 2: before | 744, 744 | 34.7, 64.5; 27.4, 58.5 | 99.999, 100 | 1.225, 1.219 |
| and with them | 690, 698 | 34.4, 63.8; 27.3, 59.1 | 100, 100 | 1.229, 1.221 |
| the whole daily call, seed 31, from 15 to 22 s: 08790707 | 3,253 | 66.2, 120.0 | 99.969 | 1.292 |
| 59fb2030, which has others' changes too | **2,929** | 66.3, 118.6 | 99.970 | 1.295 |

Those last two are early in the call, while parity is still high. Their useless bytes were 6.3 and 6.6%.

### Thin lines want small symbols

We had expected no cost, and the first version made `quick/gallery-thin` worse on every seed. There a third of all bytes are spares and mixes, and each is as long as the longest symbol that it covers.
A frame of 1,300 bytes had spares of 650, and now has spares of 1,300. These are means of seeds 2 to 5:

| | frames missed, % | upload per useful byte |
| --- | --- | --- |
| 08790707 | 0.33 | 2.04 |
| c2ad3e2a, the first version | 0.64 | 2.18 |
| with the old symbols | 0.41 | 2.07 |
| with wide ones, and no probe or split | 0.52 | 2.12 |
| wide only for frames of up to three symbols; of two | 0.61; 0.54 | 2.16; 2.14 |
| on a later commit: all wide | 0.82 | 2.23 |
| all narrow | 0.47 | 2.10 |
| **narrow from sources with under 12 Mbit/s** | **0.52** | 2.13 |

We had guessed that key frames were the cause, and the fifth row says not. So the source chooses the cut, and signs it: otherwise a relay could cut a true frame the other way, and have honest ones blamed.
Its own uplink is only a stand-in for its relays'. The meeting's mean upload would be a better one, and a source on a narrow line should cut narrow too. Neither is built.

A shortage is a thin line too. In `quick/rate-swing`, a mobile viewer fell just under 98% after the shortage at 75 s in three of seven timings with wide symbols (of several commits), and in none of four at 08790707.
So a camera that is cut while no viewer is strained also cuts narrow. Two timings that had failed then held, played to 80 s. That is little evidence, and the cause was not traced.
[The least upload](#the-least-upload) was measured before either rule.

## Collectors

Half of all frames end within 680 bytes of a whole number of symbols. Cut as full symbols and a short **tail**, those tails and speech are 750 pieces a second, and would fit in about 200 datagrams.
They only have to meet. So every gateway of a region ranks its relays by one hash, and sends each viewer's short symbols through the same one of the first few, its **collector**. That holds them for up to 5 ms.
Full symbols keep their own trees, so unlike a flow it moves only a tenth of the bytes.

| with symbols of 1,348 bytes | datagrams a second | p50, p99, ms | on time, % | upload per useful byte |
| --- | --- | --- | --- | --- |
| no collectors | 2,871 | 62.9, 114.5 | 99.989 | 1.263 |
| no tails: only speech and small frames are collected | 2,786 | 62.8, 116.1 | 99.976 | 1.268 |
| tails, only for viewers who were relayed anyway; no wait | 2,830 | 63.6, 118.1 | 99.948 | 1.368 |
| with a wait of 5 ms | 2,765 | 63.0, 116.2 | 99.963 | 1.358 |
| also for direct viewers with time to spare | 2,626 | 64.6, 118.7 | 99.956 | 1.359 |
| that, where a gateway passes on the tail and not the spare that overtook it; four strong collectors; 8 ms | **2,552** | 64.0, 118.6 | 99.966 | 1.298 |
| three collectors, tails of up to 500 bytes; 5 ms | 2,595 | 64.2, 117.3 | 99.957 | 1.292 |
| the busiest tenth dies: no collectors | | | **98.71,** recovered in 0.4 s | |
| four strong ones; 5 ms | | | **97.55,** in 0.9 s | |

The patch applies to c2ad3e2a. `TAIL=680 COLLECT=3 WAIT=8 POW=3 K=4 tidemesh-lab sim` plays the best row, and prints the datagrams by kind.

It lost for three reasons. A collector carries half the frames of every stream for a quarter of a region, so its death, or its slow host, touches all of those pairs.
A spare or an answer for a frame with a tail is a full symbol. And a full symbol leaves no room for control, which took 55 more datagrams of its own.

## What stands in the way

- **Full symbols alone are 1,450 a second, and control and repair 570 to 650.** That leaves under 200 of the 2,200 for 750 short pieces, which is every one packed perfectly. Packing takes waiting or concentration, and both flows and collectors paid for it in recovery.
- **Control and repair have no large part.** Reminding a gateway of a request only when time is short saved 20 a second, which is within a run's noise, and was not kept.
- Not built, by arithmetic: splitting symbols to fill datagrams with no wait would save 1.5%. With a wait of 6 ms it would save 5%, and delay just the viewers who are sent direct copies because they have least time.

## Processor time

**The goal of 0.65 is not met, and the gain here is too small to show.** One pair of real runs, of 24 nodes and cameras on four cores of a busy EPYC, gave 2,323 and 2,142 datagrams a second, and 0.086 and 0.083 of a core.
Three more pairs were spoilt by other load: five of those six runs shed their video. `call-120` was not played.

A profile of those nodes, in a plain build:

| | % |
| --- | --- |
| waking: `epoll_wait`, the timer and Asio | 15 |
| `sendmmsg`, with the loopback's delivery; `recvmmsg` | 15; 4 |
| checking frames: hash, signature and cipher | 12 |
| the client: reading its frames, signing and spreading them; writing to it | 4; 3 |
| opening datagrams, with their timings; sealing and queueing them | 4; 3 |
| the rest of a symbol's way | 10 |
| all timers | 9 |
| playing out, and events | 5 |
| not attributed, or under 1% each | 16 |

Waking, the kernel, signatures and ciphers are over half, and only fewer turns or datagrams cut those. So 0.65 would need three quarters of all the rest to go, of which no function is over 1.5%.
Clock reads are 1.7%, and allocations about 3%.

Longer turns are the one large lever. We tried 5 ms only at nodes that are no gateway, so that a frame pays it once or twice and not three times. In `limits/daily-copy`, seed 3, p50 rose from 68.3 to 70.9 ms,
three times as many frames were missed and nine times as much speech, and no datagram was saved. UDP segmentation would join a frame's two symbols for a direct viewer. By the profile that is about 2%, and it was not built.

## The least upload

**The goal of 1.4 times demand is not met, and nothing here was kept.** In the same two regions, with 5 s scored:

| upload over demand | change | pairs served, % | rate, kbit/s | on time, % | watchable, % |
| --- | --- | --- | --- | --- | --- |
| 1.5, seed 1 | none | 0 | 360 | 99.83 | 94 |
| | relays drawn in turn more than by lot | 0 | 354 | 99.82 | 94 |
| | rates cut at a load of 1, not 0.9 | 84 | 397 | 99.24 | 80 |
| | that, with draws more in turn | 86 | 380 | 99.33 | 81 |
| | that, with gateways held to a load of 0.85 | 70 | 400 | 98.73 | 73 |
| | that, with groups of three at most | 15 | 364 | 95.00 | 51 |
| | that, with answers ahead of groups | 91 | 394 | 99.47 | 88 |
| | that, with slack at its full weight in the queue | 93 | 383 | 99.54 | 87 |
| 1.6, seed 2 | none | 98.4 | 398 | 99.78 | 93 |
| | cut at 0.95 | 99.4 | 400 | 99.86 | 96 |
| | cut at 0.95, with both changes to the queue | 99.2 | 400 | 99.85 | 95 |

"That" is the third row each time. The row of groups also had both changes to the queue, each of which let urgent answers go first at any load.

- **The idle quarter is on home lines:** 69% busy against 85% for the strong, since their queues count as load.
- **It is not the cameras' bursts.** One uplink as large as all together, 90% busy with these traces, would hold a frame for 2 ms, and the slowest 1% for 10.
- **Nor is it the lottery,** as we had guessed: evening the draws changed nothing.
- **Large frames fail first.** At full rate and 1.5, 94.2% of key frames played, and 99.3% of the others. Why was not traced; such a frame waits for the slowest of eight relays, and one in four needs a repair.
- At 1.32 bytes for each useful one, 1.4 means every uplink 94% busy. So 1.6 looks within reach of tuning, and 1.4 needs fewer bytes first.
