# Hosts that are short

**Decision:** a node seats 128. It keeps one queue of frames for all its guests. It adds a bounded price where tiles are lost, which newcomers pay sooner than those who are seated.

## Why `real-call` misses
Simulated, seed 1, cause by cause.

| | pairs served before the failure / after it |
| --- | --- |
| at 374181e1 | 18 / 2% |
| guests' cameras at 1.2 Mbit/s, and 200 seats | 67 / 21%. Four offices shed a fifth to three fifths of their frames, while four others used half of their lines or less. |
| one queue, 92% of a line, and a steep price with no limit | 62 / 1%. Missed frames fell six times, but **each guest moved five times, and ten after the failure.** Cameras slowed. |
| that price bounded, with two thresholds; 85% of a line | 77 / 12%. One office collapsed: its frames all left at their last moment, and so all needed mixes. |
| 55 to 70% of a line, by what members need; thumbnails dropped early from a standing queue | 83 / 20% |

The queue and the price were not measured apart at this size. On a fifth of `few-hosts` the queue alone changed nothing: 74.9 and 75.2% of pairs.

On seeds 101 to 103, old and new in turn. Old is a3162b38. In both, guests' cameras began at their full rate, by a local change.

| % of pairs | old, before the failure | new | old, after it | new |
| --- | --- | --- | --- | --- |
| `real-call` | 75.7, 58.7, 68.6 | 83.9, 61.4, 82.2 | 16.2, 21.8, 12.6 | 20.1, **10.3**, 14.0 |
| its frames on time | 88.1, 78.5, 84.8 | 97.6, 92.8, 95.0 | 55.6, 43.5, 55.4 | **52.5, 34.7, 41.7** |
| its speech on time | 99.7, 99.7, 99.6 | 99.8, 99.7, 99.8 | 90.2, 93.7, 97.6 | **85.7**, 97.1, **95.2** |
| `real-small` | 99.8, 92.9, 99.6 | 99.0, 92.9, 99.7 | 94.4, 92.8, 98.8 | 96.9, 91.2, 99.3 |
| `browser-call` | 99.82, 99.42, 99.79 | 99.96, 99.50, 99.77 | 99.82, 98.75, 98.25 | 99.95, 99.14, 98.43 |

So it gains while there is room somewhere, and **is no better, and in frames worse, when there is none.** On two seeds some late guests never joined the old one, and all join the new within 4 s.

## What stands in the way
- **After its failure `real-call` has too little upload for any placing.** Guests take 2.6 Gbit/s on the wire, and the overlay 0.7. The 25 members who are left have 3.1, of which 1.0 is in London, Seattle and Los Angeles.
  Before the failure the eastern hosts send at 75 to 86% of their lines.
- **The overlay is a fifth of the load,** because every host needs most cameras large: each viewer's large tile is drawn from its own list. A host on cable fetches about as much as it serves.
- **Large tiles miss on their own.** On seed 102 only 5% were served even before the failure, and 47% in `real-small`, whose hosts have room. That was [traced later](large-tiles.md). On seed 1 one guest's camera lost half of its large pairs.
- **Members who stall** cost their guests 2 to 4% of their frames. No price shows a stall yet.

## Where the bytes of `browser-200` go
Simulated, seed 1. A useful byte costs 2.38, as before.

| to guests | members' symbols | their parity and repair | their headers and control | guests' own uploads |
| --- | --- | --- | --- | --- |
| 0.98 | 0.79 | 0.33 | 0.15 | 0.13 |

Of what goes to guests over the whole run, 69% is records, 10% packet headers, 9% probes and 6% mixes.
Records are about 1.34 times the video in them, for seals, symbol headers and speech, which is not counted as useful. With packet headers and 2% of resends that is 1.48, and hosts fetch about 0.16 that they do not watch.
**So by this arithmetic 1.64 is the least with today's seals, before any parity.** The goal of 1.6 needs smaller seals for thumbnails and speech. Parity between members and probes are the next largest parts.

**None of this has been compared on real processes.** The next step is `browser-200` and `real-small`, old and new in turn.

## What failed
- **More room.** A seat's cost leaves out mixes and resends, which add an eighth or more. So 70% of a line by seats is already 80 to 85% on the wire.
- **More mixes for guests who watch little.** `quick/door-rush` played 99.85% of its frames with them and without. That test is marginal: over four timings it serves 98.1 to 99.1% of pairs without these changes, and 97.9 to 99.2% with them, against a floor of 98%.
