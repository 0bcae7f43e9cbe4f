# Cameras on a megabit

**The problem.** A camera on 0.9 to 1.3 Mbit/s missed 2 to 6% of its frames. We had put that down to a lack of room for parity. Its counters said the opposite: it sent up to 506 kbit/s of parity for 366 of symbols,
because each of three to five gateways had its own, and 100 more of routing.

**Decision:** a source with less than seven times its ceiling names a **deputy**, a strong gateway nearby, and the other gateways take the stream from there. That is no longer than the way through a hub, which they had before.
But the deputy has the whole frame, so it sends their parity and answers their requests, and sooner.

Four such cameras among 28 people, on four to seven seeds. Other work landed meanwhile, so only neighbouring rows are of the same code.

| | missed, of those cameras' frames | served, of all pairs | runs that broke a promise |
| --- | --- | --- | --- |
| hubs | 2.40% | 0.838 | 3 of 4 |
| **a deputy** | 1.33% | 0.883 | 1 of 4 |
| | | | |
| a deputy, and less parity | 0.75% | 0.899 | 0 of 6 |
| that, and a rate at which key frames leave in 54 ms | 0.50% | 0.847 | 5 of 6 |
| | | | |
| a deputy | 1.25% | 0.882 | 1 of 7 |
| **and not asked to relay** | 1.21% | 0.901 | 0 of 7 |
| and no spares while it is behind | 0.78% | 0.922 | 0 of 7 |
| | | | |
| **spares that wait for the next frame instead** | 0.48% | 0.929 | 0 of 7 |
| both | 0.50% | 0.928 | 0 of 7 |

- **What is left is key frames.** One of 8 to 15 KB holds such a link for 65 to 120 ms, and the next frames queue behind it. The price that answers to that is in the commit
  "rate: hold a camera to the rate at which its key frames leave in time, to compare with". It cut cameras that were fine, and moved with every key frame, so it was taken out again.
- **Less parity for all trunks** helped here, but took `nasty/three-people`, with all copies direct, from 9 broken seeds of 21 to 15. It was not kept.
- **A deputy must stay.** While one takes over from another the source serves both. Chosen afresh by distance and load, deputies passed a stream back and forth; named by one threshold, they came and went every 2 s at 2.6 Mbit/s.
- **A lone trunk is no choice.** Direct copies had counted for half, as they can give way to relays. A source with one subscriber then lost half its price when that copy stopped counting as direct.
  Now all copies that are sent by choice count as one.
