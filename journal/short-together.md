# Speech on a machine with too few cores

**The problem.** `call-120` on real processes, held to 12 cores with its lab, should play 99% of its speech, and be back at full rate within 10 s of getting room. **It plays about 97%, and nothing was changed.**
One setting plays 99.7% or more, but takes 11 to 12 s to come back.

All runs are plain builds on an otherwise idle AMD EPYC of 32 cores, and none of the first table played a late frame. These cores are quicker than those on which 374181e1 once played 60%.

## Old and new, in turn

| seeds 6101, 6102, 6103 | 374181e1 | f408de69 |
| --- | --- | --- |
| on 12 cores throughout: speech, % | 91.7, 96.5, 91.4 | 95.3, 96.7, 99.2 |
| frames, % | 92, 96, 89 | 85, 90, 96 |
| on 12 of 32 for 23 s of the 50 that are scored: speech, % | 91.5, 93.3, 94.3 | 97.5, 97.5, 97.7 |
| seconds from the relief to full rate | 7 to 8 | 7 to 8 |

The second kind is `bench/short_of_cores.sh 0-11 0-31 0-11 22 23`, with a call of 65 s.

## Where the speech goes

Each node printed its strain and its wait for a core, ten times a second.

1. **The target is too near the edge.** The first overload is over before the scoring begins. The strain then falls until the median wait is 0.3 to 0.5 ms, at about 1.1, where the last tiles are back and cameras are about to take more frames.
   There, up to three tenths of a second's speech are lost every few seconds. At a wait under 0.15 ms next to none is.
2. **Room looks much like a sound load.** With 32 cores the wait is 0.04 to 0.05 ms, and with 12 and most tiles shed it is 0.05 to 0.08. The strain falls quickly below 0.125 ms, and only creeps above it.
   A threshold that keeps it from running at the edge therefore also hides the relief.
3. **A sudden shortage costs about 0.7 s of everybody's speech,** in its first 2 to 3 s, with every setting below that was played so. A run that holds an onset cannot reach 99% in under a minute.

## Six settings

[The patch](patches/strain-trials.patch) has the switches, and the script. Two calls ran at a time, each on 12 cores of its own, on seeds 6201 to 6203. *Gentle steps* are three rules together:
each camera changes its frames a second at a strain of its own, an overload is undone by a quarter and not a half, and the strain feels its way past the last edge.

| | target; room below, ms | speech, % | frames, % | back at full rate |
| --- | --- | --- | --- | --- |
| as it is | 0.5; 0.125 | 96.7, 96.6, 97.2 | 88, 80, 89 | 7 to 8 s, above |
| gentle steps | 0.5; 0.125 | 97.7, 97.0, 95.1 | 87, 77, 83 | |
| gentle steps, and less taken for room | 0.5; 0.04 | 98.4, 99.2, 99.1 | 88, 90, 93 | |
| gentle steps, and half the target | 0.25; 0.06 | 98.9, 99.0, 99.4 | 89, 85, 90 | |
| half the target, and less taken for room | 0.25; 0.025 | 98.7, 99.6, 99.8 | 89, 85, 91 | **159 kbit/s after 15 s** |
| all of those, and falls of 0.2 a second for 0.3 | 0.25; 0.03 | **99.9, 99.9, 99.7** | 86, 87, 95 | **11 to 12 s,** twice |

The last is the best of six, and has had no fresh seeds. Part of its gain is that it nears the edge later in a run of 35 s.

## Why none was kept

- **A lower target for everybody would cost the daily call.** Hosts that stall wait 0.5 to 1.5 ms, and [already shed tiles for little](sound-pairs.md#what-the-trace-showed).
- **So [a second patch](patches/short-together.patch) halves it only where most neighbours are strained,** and keeps today's test of room. By the table that should play about 99% and come back as now, but it was never played on real processes.
  It fails `LocalHealthTest`'s model of a machine. With three times too much work, that model is then overloaded for a fifth of the time, where it is never now.

The model also shows a fault of today's rule. A relapse counts for 60 s, and a strain that has held steady for so long forgets it, bears a longer wait, and relapses. That was seen with 1.35 and 1.5 times too much work, and not looked for on real processes.

**Next:** let a relapse count for as long as the strain lasts, find why the model swings, and play the second patch. A reading of the cores' idle time would tell room from a sound load, which no median wait can.

## Wrong guesses

- **That cameras which all step together make the relapses.** Spreading their steps, with the other gentle rules, gained nothing.
- **That a small copy would show it.** 50 members on five cores of a busy machine waited 0.5 ms whatever they shed, and stayed at a strain of 3.
