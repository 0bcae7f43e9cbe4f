# Frames were played late on a lopsided path once a right wall clock was stepped

**How it showed.** With 155 ms there and 5 back, nothing was late while both wall clocks were right. After a step of 3 s at either end, or of 75 ms the wrong way, frames were.

**Cause.** Only the present reading was a witness. A large step had it refuted, and a small one made it bear the timings out.

**Fix.** `mesh/wall_clock` keeps the reading as it would be had nobody stepped it, or slewed it faster than a crystal drifts. That one goes on following the time daemon's small corrections,
so it does not age. The links vote on both, the feed carries both, and the viewer goes by whichever pair makes the frame oldest. The former reading is dropped after five minutes, unless more links allow it than the present one.

**Tests.** `SteppedClocks.*` in `tests/chaos`, and `WallClock.*`.

**Cost.** The feed is 8 bytes longer while its source has two readings. Somebody who sets a wrong clock right waits up to five minutes for a far picture that it had cost, unless its neighbours refute the old reading.

**What is left.** A step that no link refutes is believed after those five minutes, and the clock is then like any that was [set over a lopsided path](bug-late-on-lopsided-paths.md).
