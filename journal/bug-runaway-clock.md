# Frames were played late before a clock that runs away was noticed

[DriftWatch](clock-interval.md) has since replaced `mesh/causal_bounds` and `mesh/quick_fall`, and has newer figures.

**How it showed.** With a camera's clock 0.5% fast and an upload on its line, frames were played up to 50 ms late on 4 of 8 seeds. Between a fast clock and a slow one, the margin fell to -11 ms in a meeting's first seconds.

**Cause.** A link took its clocks to be crystals until [both ways' floors had moved apart](bug-slewed-clock.md) for 4 s or more. Behind a queue it could not see that at all.

**Fix.** The burden of proof is turned round (`mesh/causal_bounds`). A link is in doubt until one way's floor has been seen to keep level, which takes about 2.4 s. Until then it allows for a drift of 1%,
or twice what it sees, and takes any rise on the way back for drift as far as that goes. The rate travels with the offset, so that a reading ages by it in a relay and in `SourceClock` too.

**Tests.** `RunawayClocks.MakeNothingLateEvenBeforeTheyAreNoticed`.

**Cost.** A young link's clock is a few milliseconds vaguer, and so is that of a link with moving queues both ways. The feed has one more field.

**Tried.** Doubting a link only once a floor had plainly moved left the first two seconds late. A level way in is no alibi while the way out rises: a transfer's queue passes through every slope.

**Under heavy jitter** a few periods' floors kept level by luck, and the shortest round trip was taken to be longer than any that had been timed. Now only a span that is long enough for the jitter clears a link,
and no more than the least timed round trip is believed (`LinkClock.DoesNotTakeHeavyJitterForProofThatARunawayKeepsTime`). Under 20 ms of jitter a link is then in doubt for about 10 s, not 3.

**In the middle of a call.** A round trip whose middle lies below all that the link claims, by more than its length has changed, puts the link in doubt afresh
(`LinkClock.AllowsForAClockThatSuddenlyRunsAway`, `NoticesASuddenRunawayOnceItExceedsTheJitter`). This is the most by which one link's claim was too generous, in 200 seeds of a clock that gains 0.5%:

| | no jitter | 2 ms | 5 ms | 20 ms |
| --- | --- | --- | --- | --- |
| from the start: before, after | 0, 0 | 0, 0 | 1.6, 0 | 18, 0 |
| from the 15th second: before, after | 24, 0 | 23, 1.7 | 30, 4.4 | 32, 15 |

Measuring the change from the floors' base, which follows a longer path, took two equal queues of which one drains for a runaway.

**What that left.** The first milliseconds of a sudden runaway look like jitter. A queue on the way in hides it for longer, and so does a path that has lengthened.
Those further down a chain learn of it with their next feed.

**Doubting every link for good** ends that: with `doubted_drift_` never under 1%, `LinkClock.AllowsForAClockThatSuddenlyRunsAwayUnderJitter` passes. It takes 1% of a timing's age off the deadline on each link of a path, some 7 ms in all, and parity makes up for the lost time.
A link's offset is worked out for the next 400 ms. Working it out for 120 ms (`LinkClock::holds_for`) halves the cost. All is simulated:

| pairs served; on time; upload per useful byte | without | in doubt for good | and 120 ms |
| --- | --- | --- | --- |
| `quick/daily-call`, seed 5101 | 100%; 99.987%; 1.313 | 99.94%; 99.900%; 1.395 | 100%; 99.954%; 1.355 |
| seed 5102 | 100%; 99.988%; 1.309 | 99.87%; 99.954%; 1.401 | 100%; 99.972%; 1.364 |
| `call-200`, seed 5101 | 100%; 99.996% | 100%; 99.973% | |
| `daily-call`, seed 5103 | | 99.96%; 99.967%; 1.313 | 99.98%; 99.981%; 1.291; one pair broke promise 3 |

Both forms lose the daily call's 100%, and cost every meeting 2 to 7% more upload. The second is ae54df40, and was not kept. It hears only the way out, so its doubt grows for as long as a queue stands there: to 147 ms behind an upload.
24 tests of `Clocks` failed with it, and `quick/cameras-together` on three timings of four. Even a calm link's uncertainty went from under 1.5 ms to 7.

**What is in the code** (`mesh/unseen_runaway.h`) is a bound beside the estimate, which it leaves alone. The bound falls by 0.5% of the time, and each timing that shows no fall puts it back. The way in counts too while it keeps level, and a viewer has many timings of that.
A path takes the most of its links, not their sum, since one clock is allowed for. Those further down a chain add 0.5% of their feed's age.

| one link, a clock that gains 0.5% from the 15th second | 2 ms of jitter | 5 ms | 20 ms |
| --- | --- | --- | --- |
| too generous by at most, before | 1.7 | 4.4 | 15 |
| in 300 seeds of a draft of this | none | none | 1.0, or 1.4 behind an upload |
| what that took off the deadline | 0.6 | 0.9 | 0.6 |

The draft allowed three mean changes for jitter, and let the floors' round trip exceed any that was timed. With 3.5 and without that, the test's 50 seeds stay under 0.6 ms.

**Found by** somebody during the round's mending. Who it was is not recorded.

## Clocks that are further off

All figures are simulated. A developer found it by reading, and then played it.

**How it showed.** Members joined with clocks 5 or 10% off. In 8 runs of 8, up to six frames were played as much as 26 ms late in their first 4 s. A clock that began to gain 5% in mid-call kept a link 20 ms too generous for 1.8 s.
And one that gained only 0.5%, behind an upload of its own, made a link 67 ms too generous.

**Causes.** A link in doubt allowed for 1%, and learnt of more only from four periods' floors. And once the offset has fallen by the length of a queue on the way in, that queue seems to have gone, so the bound leapt back up.

**Fix.** An earlier way out and a later way in add up to a round trip, less what the offset has fallen between them. If that is twice in 2 s shorter than the shortest round trip, by over 1% of the time and the jitter,
the link allows for twice the fall that it saw (`mesh/quick_fall`). And the way in may lift the bound by over 10 ms only when it has kept level for 2 s.

| one link, the worst of 40 seeds: too generous by, in ms | 2 ms of jitter: before | after | 20 ms: before | after |
| --- | --- | --- | --- | --- |
| gains 2% from the 15th second | none | none | 12 | 12 |
| 5% | 20 | none | 33 | 21 |
| 10% | 21 | 2.5 | 49 | 24 |
| 30% | 25 | 25 | 47 | 24 |
| 0.5%, behind an upload | 67 | none | 86 | 86 |
| 5%, behind an upload | 79 | 79 | 101 | 101 |

**Tests.** `RunawayClocks.MakeNothingLateThoughTheyJoinTenPerCentOff`, `LinkClock.KeepsUpWithAClockThatSuddenlyGainsFivePerCent` and `AllowsForAClockThatSuddenlyRunsAwayBehindAnUpload`.
`DoesNotTakeOneShorterPathBehindAQueueForAFastClock` is the other side.

**Cost.** Jitter alone can set it off, and that link is then vague for some 3 s: of 20,000 new links, none at 2 ms and under 50 at 20 ms. After queues both ways, a link's clock is sure again a second later.

**A doubt.** A tester of this fix played three real nodes, 70 ms apart and with 8 ms of jitter, on a busy machine. A voice was poorly heard after its first 10 s in 34 runs of 97, in 18 of 97 with the build from before, and in 18 of 72 with only this fix taken out. That is not traced.
In the simulator such pairs are too far apart for promise 3, and 400 seeds at round trips of 120 and 140 ms gave the same figures before and after. The fix stays, since a late frame is worse.

**Tried.** Taking each way's own jitter for the noise left new links late, since a runaway adds to that jitter. Allowing eight times the round trip's jitter on a new link did too.

**What is left** is `known.fast-runaway`: the table's other cells. No rule can end all of it. A clock can gain any amount between two timings, and the frames of that gap look like prompt ones if a queue on the way in grows by as much.
Behind a queue on the way in, a clock that gains looks just like a queue that builds on the way out. Following the way out at once would be safe, but would take all of the queue off the deadline between any two members who upload.
