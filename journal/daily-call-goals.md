# The daily call on busy, late and jittery machines: goals and results

Simulated rows are seeds 6301, 6302 and 6303, to which nothing was fitted, on f408de69 with [the mend of false withholders](bug-phone-takes-a-far-gateway.md). None played a late or wrong frame. Figures are in %.

| | at 374181e1 | now | goal | met |
| --- | --- | --- | --- | --- |
| `slow/busy`: all pairs | 21 to 37 | 60, 64, 48 | 85 | **no** |
| its sound pairs | 36 to 49 | 70, 73, 60 | 99 | **no** |
| `slow/stalls`: all pairs | 58 to 63 | 85, 87, 76 | 88 | **no** |
| `slow/steal`: all pairs | 62 to 70 | 84, 83, 89 | 78 | yes |
| its speech | 81 to 97 | 99.6, 99.5, 99.3 | 99 | yes |
| `limits/jitter-beyond-10` | 94 to 97 | 97.9, 99.7, 98.9 | 99.5 | **on one seed** |
| `limits/jitter-beyond-20` | 16 | 48, 66, 59 | 70 | **no** |
| `call-120`, real, on 12 cores: speech | 91.7, 96.5, 91.4 | 95.3, 96.7, 99.2; with the mend 96.7, 96.6, 97.2 | 99 | **no** |
| its full rate is back in | 7 to 8 s | 7 to 8 s | 10 s | yes |
| `daily-call` on [600 real processes](where-the-time-goes.md#the-brakes-on-spares-and-the-last-figures), at d77f9b94: sound pairs | 54, 58, 89 | 97.7, 86.5, 98.5 | 99 | **no** |
| its speech, with 10 to 19% on slow hosts | 96.1, 96.9, 97.8 | 99.5, 99.1, 99.7 | 99 | yes |
| its speech, with two thirds slowed | 85.7, 85.5, 82.4 | 98.2, 97.9, 93.5 | 95 | **on two seeds** |
| seeds of 2,000 with a frame that was late, or could have been | | 0 | no more than before | yes |
| `slow/all-a-little-late`, seed 1; 6301 | 80 | 85; 95 | no worse | yes |
| `slow/busy-large`, seed 1; 6301 | 65 | 87; 88 | no worse | yes |
| lines of the parts that judge health and choose upstreams | 5,446 | 5,718 | fewer | **no** |

Only the rows of real processes were played in turn with 374181e1. Its other figures are earlier ones, on other seeds but for the two that name seed 1. Its own lab cannot read the scenarios in `slow/`, so those came from a patched one.

**Late frames.** Seeds 6200001 to 6200500, at f408de69. None played a wrong frame or crashed, so none had to be replayed at 374181e1.

| `chaos` | least margin, ms | broke promise 3 or 4, unexplained | processor minutes |
| --- | --- | --- | --- |
| `--clocks` | 0.50 | 73 | 5 |
| `--queues` | 0.57 | 282 | 7 |
| `--lopsided` | 4.69 | 137 | 79 |
| `--lines` | 0.44 | 105 | 90 |

## The misses

| | designs that were built and measured | what stands in the way |
| --- | --- | --- |
| `busy` | [No spares or flight where an end stalls](local-health.md#hosts-that-stall); [wide datagrams](datagrams.md#wide-datagrams); [flows](flows.md) and [collectors](datagrams.md#collectors); [no surcharge, and more mixes](sound-pairs.md#what-stands-in-the-way) | **Datagrams.** Sound hosts pass 73 to 90% of what they can. Only full rate counts as served, so shedding cannot help, and each way of packing datagrams paid for it in recovery. |
| `stalls` | [Five](sound-pairs.md#what-stands-in-the-way), such as spares only for real losses and dearer stragglers. All served 79 to 84. | **Upload and time.** Sound uplinks are 80% full, and stalls cost two slow hosts 1.9 and 3.3% of their frames, where a pair may lose 2. We estimate 91 with perfect repair. |
| 10 ms of jitter | [Stamps on every datagram](clock-interval.md); [fewer lone trunks](lone-trunks.md); [planning for the clock's unseen fall](lone-trunks.md#tried-against-jitter-and-left-out) | **Upload.** The last took one seed from 98.7 to 99.5, but costs 1.3% more, and takes `daily-call` past its bound on useless bytes. |
| 20 ms | Those, and [three more](lone-trunks.md#three-more-designs-none-kept) | **Relays.** One costs 19 ms there, and far pairs' direct copies do not fit uplinks that are 80 to 85% full. With no doubt in the clock at all, a smaller copy served 54. |
| `call-120` | [One strain, even datagrams and long turns](local-health.md); [gentle steps, a lower target, and a stricter test of room](short-together.md) | **A median wait cannot tell room from a sound load.** The setting that plays 99.7 or more takes 11 to 12 s to come back. |
| 600 real processes | [Shedding](local-health.md#on-600-real-processes); [speech first](speech-first.md#on-600-real-processes); [five rules drawn within a run](sound-pairs.md#rules-drawn-within-a-run); [better probes](probes-between-stalls.md); [no brakes on spares](sound-pairs.md#the-brakes-taken-off-for-all) | **Doubt in clocks, shed tiles, and hosts that count as sound and are not.** On a poor lot 2ce7e83b served 40 to 48 of sound pairs and 88 to 97 of speech, and 77 of speech with two thirds slowed. |
| lines | [Merging the state](peer-health.md); [turning each detector off](sound-pairs.md#what-stands-in-the-way), which ended one; merging copies, below | **What is left is rules, and each that was taken out cost something,** but for one of 30 lines. |

**The lines.** A search for names that nothing uses found none in those parts. Six rules are written twice or more: the patience for a link, the draw that all make alike, the count of receivers, and three tests of a route's state.
Merging them all saved 6 lines of the 273 that are needed, so it was not kept. The goal needs a detector less, which changes behaviour: [slow links and bridges as candidates of the one chooser](peer-health.md#the-lines-the-goal-is-missed), at about 70 lines, is the largest that we know of.
