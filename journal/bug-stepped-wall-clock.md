# Frames were played late on a lopsided path once a right wall clock was stepped

**How it showed.** With 155 ms there and 5 back, nothing was late while both wall clocks were right. After a step of 3 s at either end, or of 75 ms the wrong way, frames were.

**Cause.** Only the present reading was a witness. A large step had it refuted, and a small one made it bear the timings out.

**Fix.** `mesh/wall_clock` keeps the reading as it would be had nobody stepped it, or slewed it faster than a crystal drifts. That one goes on following the time daemon's small corrections,
so it does not age. The links vote on both, the feed carries both, and the viewer goes by whichever pair makes the frame oldest. The former reading is dropped only once it is no witness, and more links allow the present one.

**Tried.** At first it was dropped after five minutes unless more links allowed it. A step of 75 ms on the path above was then believed, and frames were late from there on (`SteppedClocks.AreNotBelievedInTheEnd`).

**Tests.** `SteppedClocks.*` in `tests/chaos`, and `WallClock.*`.

**Cost.** The feed is 8 bytes longer while its source has two readings. Somebody who sets a wrong clock right does not get back a far picture that it had cost, unless its neighbours refute the old reading or it restarts: `known.clock-set-right`.
A clock that goes from 75 ms behind to right, 80 ms each way, reads just as one that goes from right to 75 ms ahead, 155 ms there and 5 back. Promise 2 wins.

**What is left.** A step from before the node started, or a slew that is slower than a crystal's drift, leaves no former reading. The clock is then like any that was [set over a lopsided path](bug-late-on-lopsided-paths.md).

**Found by** a reviewer who attacked the fix of [late frames on lopsided paths](bug-late-on-lopsided-paths.md).
