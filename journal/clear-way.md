# The clear way, third try, and what still freezes

All figures are simulated.

**The problem.** A link that is never calm, because a transfer fills the way back, dates frames by the proof. They then need the whole round trip, queue and all. [Two](transfers-first.md) [tries](crowded-probes.md) at a better low end were left out: one was unsafe, and one came with three other commits and flipped three tests.

## The flips

| | seeds | before | with all four commits |
| --- | --- | --- | --- |
| `nasty/mostly-walled`: held; mean rate, kbit/s | 1 to 4 | 4; 275 | 3; 271 |
| `quick/cameras-together`: held; on time | 1 to 4 | 4; 99.87% | 4; 99.87% |

Neither is a loss that four seeds can show. `quick/rate-swing` breaks when one phone misses 10 of 300 frames of speech after the untold shortage. That came and went with a change that left its other figures alone, as [it has before](governor.md#a-phone-lost-its-mixes-in-a-shortage). We did not mend it.

The real loss was elsewhere, in the quick fade of lateness (dad76b3e):

| on time, seeds 1 to 3 | `start-90` | `shock-90` |
| --- | --- | --- |
| the clear way alone | 98.4, 99.1, 96.8% | 98.8, 99.2, 99.7% |
| **and quicker escapes** | 98.4, 99.1, 98.6% | 98.9, 99.3, 99.7% |
| and the quick fade | 98.1, 97.6, 97.2% | 98.1, 99.2, 99.6% |

So that stays out. So do the short verdicts (a51e7c63), which had played no more frames.

## What was added

The second try shortened freezes, but the same five of 220 small `--lines` meetings froze with it and without.

- **A round trip holds for as long as the way in stays level,** and not for 4.5 s. A link that is older than the transfer then pays for none of its queue, and a younger one for half of its lowest dip.
- **Lasting doubt is planned for.** Routes and spares counted at most 10 ms of a clock's uncertainty, since a new link's soon passes. Behind a queue it does not, so a viewer believed that it had 30 to 90 ms which it lacked. After 3 s all of it counts.
- **A clear way in shows a runaway clock.** A queue that grows slowly on the way back passes for one, which cost up to 60 ms. Now only the fall that the way in shows is allowed for.
- A wide range's doubt about hidden queues was charged on top of the clear way's low end, which has none in it.

| longest freeze, s | 610028 | 610121 | 610170 | 610239 | 610266 | 610340 | 610081 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 5.0 | | | | 11.5 | 20.9 | |
| the second try | 8.1 | 4.6 | 10.4 | 6.8 | 7.7 | 6.4 | 16.1 |
| a level way in, and [the new tally](untested-lines.md) | 8.1 | 0.2 | 7.7 | 1.3 | 7.0 | 1.9 | 16.0 |
| and lasting doubt | 5.4 | 0.1 | 4.7 | 1.0 | 7.0 | 1.4 | 13.9 |
| and the last two | 1.6 | | 7.9 | | 0.1 | | 12.4 |

Those are the seeds that we studied. With the guard below, the final code freezes them for 1.6, 0.1, **17.7**, 4.0, 0.1, 4.0 and 14.1 s.

## It was unsafe again

Of 120 meetings of `chaos --late-queues`, 6200028 and 6200057 could have played a frame 9 ms late, and one played a frame 0.6 ms late. A flood kept a shallow downlink full. Such a buffer cannot rise, so it passed its probes, and its floors were level.
Until then only its losses had kept those links from being calm, and the clear way did not ask. A direction is now clear only if it would be calm by itself, and a link that loses as a full buffer does votes against it.
On those two timings the losses showed all the while.

Asking as well that the links see no queue that way took most of the gain: half of what a floor has absorbed counts as a queue each way.

## What freezes

We traced 24 of the 25 meetings that froze a pair for over 3 s with the second try, of 566 small and middling ones from 600000 and `--lines` 610000.

| cause | seeds | |
| --- | --- | --- |
| a transfer on the way back, whose queue leaves time or is younger than the link | 7 | 3 no longer freeze |
| one that is older than the node, and so deep that half is too much, or that its source passes for a remote one | 3 | Nothing can tell it from a long path. |
| no link at all, after moves or crashes of the only members that others can reach | 5 | not mended |
| a thin source, or the few members that others can reach, overloaded | 5 | not mended |
| slow probes, among thin or few peers or under heavy jitter | 4 | not mended |

## Where it ended

| fresh seeds, of every size | meetings | froze a pair for over 3 s | `BROKEN` |
| --- | --- | --- | --- |
| `chaos --seed 640000` | 242 | 14 | 42 |
| `chaos --seed 650000 --lines` | 243 | 17 | 53 |

That is 6.4%, where 2% is asked. The older code was not played on these seeds, so this shows no gain: it froze 7.1 and 7.5% of others, and the 4.3% of [crowded probes](crowded-probes.md) left the largest meetings out.
One of them [could have played a frame late](untested-lines.md#a-failure-undoes-a-pass), which has since been mended. None of 321 fresh meetings of `--late-queues`, `--queues`, `--still-queues` and `--clocks` could, on nearly the final code.
