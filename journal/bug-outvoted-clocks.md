# Wrong wall clocks nearby silenced the right ones at the ends of a lopsided path

**How it showed.** Two people with right clocks and a path that is 150 ms slower one way played frames late, as soon as two others with wrong clocks were in the meeting.

**Cause.** A wall clock was no witness once most of its node's links refuted it, or more than a tenth and at least two. Every dissenter counted alike, even one that was an hour out.

**Fix** (`mesh/wall_witness`). The vote is there only so that a wrong clock costs no frames, and it can cost any only if it agrees with the stream's other end to within about a deadline.
Among clocks that are far apart, that is hardly ever chance. So a dissenter that misses by more than 300 ms counts for that much less, and one that is an hour out for nothing.
And two dissenters never silence a clock, whatever they say.

**Tests.** `Lopsided.NorDoTheyWhenTheyAreTheMost`, `NorDoesACrowdWhoseClocksAreFarOut` and `NorDoTwoWhoTellTheSameLikelyTale`.

**Cost.** In a small meeting a clock that is wrong by tens of milliseconds is more often believed. A far pair can then lose frames, though never more than to the proof.

**What is left.** Three neighbours, and more than a tenth of the links, whose clocks are wrong by a likely amount or who say so, still silence a right clock that no time daemon holds.
No rule that sees only the readings can end that and let a wrong clock cost little:
- **Run W.** West and east are 80 ms apart each way. All clocks are right but one viewer's in the east, which is 70 ms ahead. Its three neighbours refute it, and promise 3 says to play its frames.
- **Run R.** The way east takes 150 ms and the way back 10. That viewer's clock is right, and its three neighbours' are 70 ms behind, as a time daemon that asks over this path would set them.

All that happens in the east happens 70 ms later in run R, and every clock there reads the same as in run W. So the viewer does the same in both. It is
[the proof for two](../docs/promises.md#what-the-deadline-rests-on) again, with the neighbours' clocks in place of the viewer's own. Run W is the test `WallClocksThatTheirNeighboursRefuteCostNothing`.

**Letting promise 2 win** was tried next, with no vote at all. The agreed calls have wall clocks up to 2 s out. About one far pair in a hundred then has two clocks that agree by chance, and loses every frame.

| simulated | pairs served with the vote | with none |
| --- | --- | --- |
| `quick/daily-call`, seeds 5101 and 5102 | 100%, 100% | 99.56%, 99.81%; promise 3 broken |
| `call-200`, seed 5101 | 100% | 99.74%; 20 streams broke promise 3, some with no frame played |

**What tells the two runs apart** is not in the readings. A clock is right because a time daemon holds it, and Linux says whether one does (`adjtimex`). Such a clock is now a witness whatever its neighbours say,
and the vote is kept for the rest, whose agreement is chance. `Lopsided.NorDoThreeWhoseClocksWereSetOverTheSamePath` passes, and the agreed calls, whose clocks run free, are untouched.
The wrong clock in `WallClocksThatTheirNeighboursRefuteCostNothing` now runs free. Held 70 ms wrong by a daemon, it costs its far picture: that is run R.
Windows is never taken at its word, since its time service sets a home computer's clock too seldom. A reading from before a step is still voted on.

**Found by** somebody during the round's mending. Who it was is not recorded.
