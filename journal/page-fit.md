# The page fits its computer

**Decision:** the page measures how late its own timers are, and by that alone walks down a fixed list of things to do without
(`web/src/play/shedder.ts`). All pictures change on one beat. Among many cameras it begins in speaker view.

## The problem
On one core a guest kept all forty tiles and lost most of the speech. It advised a cable.

`web/bench/laptop.ts` plays that: 40 cameras and one voice on real nodes at 2% loss, a window of 1366x768 with no graphics card, and the
page's own camera and microphone on. The voice is a steady note. It counts as played only while the loudspeaker has it at nine tenths of its
strength, by the wall clock. So a made-up gap and a loudspeaker that loses time both count as lost, though no packet was.

## Where the time went
A guest in Chromium on two cores, with all forty tiles. One run each, on a busy host. In cores:

| thread | before | on one beat, gathered, usual buffer |
| --- | --- | --- |
| the compositor | 0.28 | 0.18 |
| the pool: decoding, encoding, signatures | 0.28 | 0.25 |
| the page's own | 0.26 | 0.22 |
| the guest's decoder | 0.15 | 0.15 |
| WebRTC and the network | 0.14 | 0.14 |
| colour conversion | 0.08 | 0.06 |
| all, with the rest | 1.38 | 1.16 |

No part is a quarter. The work that cannot be avoided, 600 small frames decoded and checked and one camera encoded, is about 0.3 core by our estimate.
The rest is the browser passing 650 frames a second between six threads, and drawing without a graphics card.

- **Rounded corners and labels cost nothing** that could be measured: 1.39 to 1.43 cores with either or both taken away.
- **One's own tile cost 0.09.** It changed 30 times a second, out of step with the thumbnails, and each change drew the whole stage. The speaker's
  tile did the same. Now, with over four cameras, everything small changes on the thumbnails' beat, and a full picture on a beat twice as quick.
  A small speaker's lips are up to 50 ms out.
- **The smallest audio buffer cost 0.05,** and worse: on a busy computer the loudspeaker lost 16 ms every 0.6 s, which `playbackStats` did not count.
  Each time the page laid the next packet over the last. That was 2.7% of all speech on an otherwise calm page. The page now watches the loudspeaker's clock too,
  takes the usual buffer without a gap, and joins packets across a slip.
- **A guest's decoder gathers thumbnails for 20 ms** into one message. It was measured only together with the buffer: 1.32 to 1.16 cores.

## What to go by
| signal | with room | nearly full | full |
| --- | --- | --- | --- |
| lateness of a 47 ms timer | 1 to 3 ms | 3, with peaks of 5 to 15 | 30 to 70 |
| time from `decode` to its picture | 0.7 to 1.5 ms | 1 to 3, with peaks of 7 | 25 to 240 |

We had hoped that the second would warn earlier, having hundreds of samples. It does not: the scheduler lets a thread that wakes go first, so nothing waits until
the core is full. So the page cannot know its spare room, and only a try can tell. A failed try lost 0.3 to 1 s of speech.

| rule | on one core, of forty tiles |
| --- | --- |
| one step down, and a try after every 4 s of calm | 86 to 88% of speech: it lived at the edge |
| two steps down at once; a try after 30 s, and three times as long after each failure | 98% |
| and a margin for speech that keeps coming late, with a better voice in the benchmark | 99.0 to 99.4%, but it shed down to four tiles |
| **and steps below nine tiles only after 3 s of strain** | see below |

Four tiles took 0.68 core where nine took 0.75, so those last steps spare little. Joining makes two cores lag by 15 ms for two seconds, which at first shed tiles for half a minute.
Now only a lag of 25 ms counts in the first three seconds.

A wrong lead: the benchmark's first voice shared a process with the cameras, whose garbage collection stalled it for 200 ms. The second came from `ffmpeg -re` through `publish`, which
stamps packets as they arrive, so the page could not see their jitter. Both lost 1 to 4% on a calm page. The margin came from the second, and helps real feeds too.

## Speaker view
The rule is in `web/src/speaker_choice.ts`. Each page applies it to what it hears, so pages agree without any message, and a speaker's own page knows when to [send 720 lines](sharp-speaker.md).
Loudness is not used: an open microphone in a noisy room keeps the floor for as long as its gate stays open.

## Where it stands
Old (`374181e1`) and new in turn, three runs of 12 to 15 s each, from 10 s after *Join*. The host, a 32-core EPYC, had twice as much work as cores throughout, which makes every thread slower.
Chromium 156, unless it says otherwise. A member's node shares the browser's cores, and is not counted in them.

| on one core, in the gallery | speech, % | others' tiles | of those, at 14 frames a second |
| --- | --- | --- | --- |
| guest, old | 40.9, 29.2, 8.4 | 40 | 0 |
| **guest, new** | 99.7, 99.4, **98.3** | 9 | 9 |
| member, old | 95.1, 0, 86.1 | 40 | 11, 0, 0 |
| **member, new** | 99.5, 99.3, **95.5** | 18, 9, 9 | all |
| guest in Firefox 153, new | 99.6, 99.3, 99.7 | 10 | 10, 8, 10 |

| on two cores | cores | goal |
| --- | --- | --- |
| guest, forty tiles, old | 1.37, 1.42, 1.53 | |
| the same, new | 1.23, 1.26, 1.21 | 1.1 |
| and once an unwatched guest encoded only its thumbnail | 1.05, 1.16, 1.19 | 1.1 |
| guest, speaker view | 0.92, 0.96, 1.01 | 0.8 |
| and with only its thumbnail | 0.82, 0.86, 0.86 | 0.8 |
| member, speaker view | 0.90, 0.76, 0.85 | 0.8 |

So the goal of 99% was missed in two runs of nine, and the goals for the processor by 5 to 8% in the median. We did not find the cause of the two bad runs.
The rows with only a thumbnail had a false notice on the page, since mended, which made the stage a little smaller. A member's figure includes about 0.08 core in which the test's driver is told of each WebSocket message.
The old page in Firefox, on two cores, showed 5 frames a second and played 91% of speech, in one run.
Mouth to ear was not measured again. The margin can add up to 75 ms where packets keep coming late, and a page that sheds takes the usual audio buffer, which adds 27.

## With VP9 and the speech's thread
The benchmark changed in two ways. Its driver is no longer told of each message on a member's socket, which had cost about 0.08 core that no user pays.
And the speaker now sends [720 lines of VP9](sharp-speaker.md), as a page would, and not 360 of VP8. That costs 0.11 to 0.18 core more, so **the earlier figures for speaker view were too kind.**

One run each, of 10 to 14 s, on the same host with twice as much work as cores:

| Chromium | guest | member | goal |
| --- | --- | --- | --- |
| one core, gallery: speech; tiles at 14 frames a second | 99.0%; 9 of 9 | 99.6%; 9 of 9 | 99%; 9 |
| cores in speaker view, with a speaker of 360 lines | 0.76 | 0.71 | |
| the same with 720 | **0.87** | **0.89** | 0.8 |
| cores with forty tiles | 1.19 | 0.94 | 1.1 |
| and once thumbnails went in one message with the news of the host | 1.06 | | 1.1 |

| a guest in Firefox | |
| --- | --- |
| one core, gallery, in three runs | 98.8, 98.9 and 99.8% of speech; 5, 3 and 10 tiles, of which 0, 1 and 10 at 14 frames a second |
| the old page, in turn with the last two | 99.6 and 98.9%; 10 tiles, all at 14 |
| speaker view | 1.28 cores |
| forty tiles on two cores, with shedding off (the old page) | 1.83 cores, 4 frames a second, 82% of speech |

Mouth to ear, with each browser on two cores (`bench/delay.ts 30 2`), was 124 ms in the median and 164 at the 95th percentile.

## On a quiet machine
A 32-core EPYC, with `b0bc1c82` and `740017de` in turn, three runs of 15 s each. The old one has the old benchmark: its speaker is cheaper, and its members pay for the driver. Speech can read a little over 100%, since the meter reports in steps of 85 ms.

| Chromium | old | new | goal |
| --- | --- | --- | --- |
| guest on one core: speech, % | 100, 99.5, 99.8 | 99.4, 100.3, 99.9 | 99 |
| its tiles, all at 14 frames a second | 9, 9, 9 | 9, 9, 9 | 9 |
| member on one core: speech | 98.7, 99.5, 100.1 | 99.8, 99.5, 100.1 | 99 |
| its tiles at 14 | 9, 17 of 18, 9 | 18, 18, 18 | 9 |
| guest in speaker view, cores | 0.83, 0.86, 0.80 | 0.75, 0.73, **0.83** | 0.8 |
| member | 0.85, 0.88, 0.82 | 0.73, 0.71, 0.73 | 0.8 |
| guest with forty tiles, cores | 1.23, 1.19, 1.15 | **1.11**, 1.07, **1.13** | 1.1 |
| member | 1.18, 1.07, 1.12 | 1.04, 0.94, 0.98 | 1.1 |
| mouth to ear on two cores, median ms | 126, 120, 123 | 132, 113, **160** | 140 |

In the run of 160 ms the page had taken the usual output buffer, of 30 ms where the others had 8. It did that for good after one dry spell. We do not know what caused that one. [page-buffer](page-buffer.md) has the mend, and later figures.

| Firefox | old | new |
| --- | --- | --- |
| guest on one core: speech | 99.9, 100.4, 99.3 | 99.9, 99.7, 99.3, with ten tiles at 14 |
| guest with forty tiles and no shedding: cores | 1.71, 1.71, 1.68 | 1.81, 1.66, 1.77 |
| its speech | 91.7, 94.7, 94.4 | 100.5, 99.8, 100.4 |
| its median tile, frames a second | 10.9, 9.7, 10.9 | 11.2, 14.6, 11.3 |
| member in speaker view, cores | 0.99, 0.95, 0.93 | 1.11, 1.14, 1.18 |

A member's speech in Firefox read 0%, old and new: its page's security policy keeps the meter's script out. At the sound server, such a page sounded for all of 8 s.

## A video that nobody watches
A member's node now tells its page what a host tells a guest, by the notice `thumbnail_only` and the same rule (`control/video_pause.h`). The rule runs in the local API, so simulated calls are as they were.
The benchmark's laptop is watched by nobody. A member whom a recorder or one pin takes in full saves nothing.
On one core a member took 0.57 to 0.67 cores, where it had taken 0.69 to 0.71. [page-buffer](page-buffer.md#the-figures) has the rest.

## A second look for cores
Each was switched on and off within one page, on a host with two to three times as much work as cores.

| a guest | cores | |
| --- | --- | --- |
| no sound encoded or sent | -0.10 | So the encoder is now called once a packet, and Firefox's worklet posts 10 ms at a time, not 2.7. Their gain alone was not measured, and does not show in the totals. |
| 28 thumbnails decoded together, every 66 ms | -0.02 | Not taken: they would be later, and the burst would hold speech up on one core. |
| the large picture with square corners, or with no labels | none that showed | |
| the same, scaled with no smoothing | -0.035 | Not taken: it undoes the sharp speaker. |

We had guessed that redrawing the page's views was a large part of its thread. It is a ninth.

## In the way
- **A node cannot be asked for fewer layers,** so frames beyond 15 a second are fetched and then left out.
- We had guessed that hashing and decrypting in the decoder's WebAssembly would save a guest 0.1 core. A profile gives them 0.02. The signatures take 0.08, and posting frames to the page 0.04.
- Firefox has no track generator, so it converts each picture on the way to a canvas. It cannot show forty tiles on two cores, and sheds.
- Page tests choose the gallery and turn shedding off, since a busy test machine is a busy computer. `stage.test.ts` plays the defaults, and hides the real lag from the page.
