# Back to the small audio buffer

**Decision:** a page that has taken the usual output buffer tries the small one again after 10 s without trouble, and waits three times as long after each try that fails (`web/src/play/buffer_choice.ts`).
**It costs a guest among forty cameras its goals for cores.**

## The problem
One dry spell, even in the lobby, cost 27 ms for the rest of the call. One run in three [read 160 ms](page-fit.md#on-a-quiet-machine) for that reason, against a goal of 140.

## Options
| | |
| --- | --- |
| A buffer between the two | Chromium gave none here: hints of 4 and 5.3 ms got the usual 10. |
| Try a second, silent output beside the one that plays | Not built. It doubles the cost while it lasts. |
| The small one only while the user's microphone is on | Not built. It would spare all who only listen, and change no figure below. |
| **Try it again, as the shedder does** | Chosen. Both use `play/backoff.ts`. |

## The figures
`f408de69` and `ee069e30` in turn, three runs of 15 s each, from 10 s after *Join*, on a 32-core EPYC with no other user. Three meetings and the test of delay ran side by side, each on cores of its own, which kept 8 to 10 busy.
The new one has two more cases, and so a busier machine. It also [pauses a member's video](page-fit.md#a-video-that-nobody-watches). The camera is [the face](sharp-speaker.md#the-goal-of-44-db) at 360 lines.

| Chromium | old | new | goal |
| --- | --- | --- | --- |
| member on one core: speech, % | 99.9, 99.6, 99.8 | 99.8, 100, 99.9 | 99 |
| its tiles, all at 14 frames a second | 18, 18, 9 | 18, 18, 18 | 9 |
| guest on one core: speech | 99.8, 99.8, 99.8 | 99.8, 99.9, 99.9 | 99 |
| its tiles | 9, 18, 9 | 9, 9, 9 | 9 |
| member in speaker view, cores | 0.72, 0.76, **0.85** | 0.67, 0.73, 0.69 | 0.8 |
| guest | 0.74, 0.79, **0.89** | **0.81, 0.87, 0.84** | 0.8 |
| guest, kept to the usual buffer | | 0.72, 0.79, 0.71 | |
| member with forty tiles, cores | 0.92, 0.98, 1.04 | 0.90, 1.02, 0.93 | 1.1 |
| guest | 1.00, 1.08, **1.14** | **1.15, 1.32, 1.14** | 1.1 |
| its speech | 99.8, 100, 99.9 | 99.4, 98.9, 99.5 | |
| guest, kept to the usual buffer | | 1.05, **1.11**, 1.02 | |
| mouth to ear between two members, median ms, twice a run | 115, 122, 127, 130, 123, 135 | 131, 113, 118, 128, 126, 126 | 140 |

| Firefox, which has one size of buffer | old | new |
| --- | --- | --- |
| guest on one core: speech | 99.5, 99.9, 100.3 | 100.3, 99.8, 100.4, with ten tiles at 14 |
| guest in speaker view, cores | 1.28, 1.33, 1.15 | 1.28, 1.47, 1.35 |
| member in speaker view | 1.12, 1.15, 1.20 | 1.02, 1.14, 1.03 |
| guest with forty tiles | 1.65, 1.74, 1.72 | 1.71, 1.77, 1.75 |
| its median tile, frames a second | 14.7, 13.0, 12.0 | 13.5, 9.4, 11.8 |

## What they show
- **No old run fell back between two members, so these do not show the mend's gain.** `page.stage` shows only that the buffer returns.
- **We had guessed that the small buffer costs 0.05 core. With its tries it costs a guest 0.08 to 0.13 in speaker view, and 0.10 to 0.21 with forty tiles.** Those 15 s hold the first try. The wait then grows, and a whole call was not measured.
- **Among forty cameras, two cores seldom keep it.** With forty tiles all six runs began and ended on the usual buffer. In speaker view five of six changed. So mouth to ear in such a call is often some 27 ms more than between two members. It has never been measured there.

## Next
Give a page with many cameras on two cores the usual buffer, and no tries. The rows that were kept to it are that design: both goals for cores in five runs of six, and about 150 ms from mouth to ear.
To meet all three at once, the mixer would have to wake fewer threads for each 2.7 ms.
