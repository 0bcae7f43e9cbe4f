# 5,000 people

**Decision:** keep the design of the browser call, and take out what a crowd turns into a herd: news of lost races, one standby for all, and a search with no end.

All runs are simulated, once each, on seed 1 unless it says otherwise. The machine was shared, so **the whole of `surge-call` was not played** for this entry.
"1,000" is a scaled copy of 36 s. "5,000" has all the people in 31 s: the rush is from 6 to 21 s, and the failure at 23.
In both, guests were not sent the lists of people, which then took a quarter of the processor.

## What failed only at size

**A crash at 7 s.** A guest that had heard of over 200 doors gave one up in the very tick in which a node named it again, and later dialled it with no address. The page had the same fault.

**Guests' cameras were dark for 6 to 15 s.** At 5,000, 85.3% of pairs were served before the failure and 95.8% after it, and `join_s` was 6.5. The cameras of fibre and cable members served over 99%.
A guest's camera is found by its hosting entry. That entry spread at 1.3 s a hop, behind a queue that stayed full for the whole run.

- We guessed first that visits filled that lane, and then late badges. Both were wrong, and counting the messages by kind took three minutes.
- They were `no_room` entries, and the `gone` that followed each. In the first seconds hundreds of guests asked for a seat that had gone since it was offered.
  An entry takes about 6,000 pushes, so the lane carries some 50 a second for the whole meeting.
- Such a guest is now named only if it is still there 2 s later, and senders' entries have a lane of their own. In the fifth second, that lane's messages fell from over 250,000 to too few to list.
  The two changes were not measured apart.

With both, and with other changes since, 99.4% of frames were on time from 14 to 17 s, against 86.8%. That run sent guests their lists, and ended before the failure.
It served 95.0% of pairs. One camera on a mobile line of 2.7 Mbit/s got a quarter of its frames across, and one camera stayed at 100 kbit/s. That was not traced.

## One standby for all
At 1,000 all the guests of a dead host had the same standby, the cheapest in town. It overflowed and shed tiles, which stay off for 2 s.
In a copy with 520 people in two towns, we worked out how full the worst standby would be if any one host died:

| | its share of the room | guests on cable |
| --- | --- | --- |
| standing by is free | 0.97 | 22 |
| **it books 0.3 of a seat** | 0.84 | 48 |
| it books half of what exceeds the seated guests | 2.86 | 26 |
| prices doubled instead | 0.92 | 77 |
| the last two together | 0.93 | 82 |

| 1,000 | served, whole run | after the failure | `freeze_ms` | `recovery_s` |
| --- | --- | --- | --- | --- |
| before | 98.3% | 99.0% | 2,666 | 2.5 |
| with that, bounded referrals and the doors' surcharge | 99.6% | 99.3% | 867 | 2.4 |

What is left of `recovery_s` there is two frames that one guest's camera lost on their way up.

## The search
A place is an open member's neighbourhood. This meeting has 110, so hosts never ran out of places to name.
The median guest had dialled 43 nodes by 15 s, and was still dialling. With a budget of places it had dialled 33 by 16 s.

At 12 s, 112 of the 154 guests who were hosted in another town were on mobile networks. The search supposed a last mile of 8 ms, and so looked 30 ms too far. It now tries 32 ms too.
At 22 s, 15 of 104 were. The total did not fall by as much, since others now stop looking in the next town.

**The doors** had 17 to 24 guests each, and have 4 to 9 with the surcharge. At 2,000 that left three offices for 56 guests behind symmetric NATs in Miami, so those guests are now exempt. That was not measured.

## A key frame that is just missed
`switch_s` was 1.27 s in `browser-small` and 1.35 on real processes. 12 of 93 viewers had missed the key frame of a guest's camera, and the next was allowed only a second later.
For guests' cameras one may now follow at once, and that seed passes. Seed 12 does not: 20 of 74 viewers missed one, and no second was made for 2 s. Slightly older code passed there.

## 2,000 on real processes
[That run](real-start.md), on seed 31, served 71.8% at the peak and 86.7% after the failure. No single cause was found.

| | simulated, 13 to 17 s | real, 20 to 66 s with the failure |
| --- | --- | --- |
| median delay | 65 ms | 73 |
| served: fibre's cameras | 99.9% | 95.4% |
| laptops' | 99.4% | 62.9% |
| those on mobile networks, a tenth of the pairs | 64.5% | 13.5% |

The worst real pairs miss half of their frames at a median of 106 to 121 ms, so a last hop seems to stay on the proof. The worst regions were on the latest hosts. Neither was traced.

## The simulator
| 600 people, 10 s, side by side | processor seconds |
| --- | --- |
| mimalloc alone | 83.2 |
| each thread reuses the blocks that it freed last | 71.7 |

The reports were the same. Three smaller changes were seen only in profiles: SCTP's checksum had been 2%, ids in hex 4%, and each packet had walked all of a host's connections.
No function there is now over 3%. The 31 s of 5,000 took 4,670 s of processor and 13.7 GB, and the judge about 20 s on four cores.

## The door, as measured

The members that a link names hand each newcomer on to others. Beyond about 700 nodes they host few guests themselves.

| | how it was measured |
| --- | --- |
| Three doors take 50 guests a second, also when one of them dies. 95% play within 2.2 s. | `tidemesh-lab sim scenarios/quick/door-rush.toml` |
| One door shakes hands with 150 a second, each within 1 s at a round trip of 100 ms. | `ADoorInARush`: real ICE, DTLS and SCTP, in virtual time |
| Of 3,250 who come by one link within 5 s, 96% have a host 5 s later. | the guests of `surge-call` and 122 members, simulated once |

## What a node costs

`surge-call` with its groups scaled, 7 to 9 s after its failure, or for 2,000 about as long after the last arrival. One simulated run each, with `--status-at`, before control traffic was [cut](bounded-control.md).

| people | 1,000 | 2,000 | 5,000 |
| --- | --- | --- | --- |
| links: median, most | 109, 168 | 160, 380 | 188, 681 |
| datagrams sent a second | 3,490 | | 4,070 |
| to guests, kbit/s | 9,050 | | 8,920 |
| media to members | 9,100 | | 7,600 |
| mesh and routing | 600 | | 1,720 |
| the meeting's log, still catching up | 160 | | 860 |

## A real page among 5,000

`web/isolated bench/waiting.ts 4998 500` opens real pages in a meeting that lists 5,000, with no media. These are three tries each, on six cores of a busy machine.

| | the chair's page | a guest's | goal |
| --- | --- | --- | --- |
| from its address to the head count | 0.6 to 0.9 s | 1.9 to 2.1 s | 3 s |
| opening *People* | 0.11 to 0.18 s | **0.49 to 0.60 s** | 0.5 s |
