# `leave` exited 0 before the one who stays had saved everything

**Found by** a tester of the operator's tools.

**How it showed.** The only relay's disk was full. The last member waited 15 s for it, and left with exit 0. The relay's disk had 4 of 12 messages. And a relay that was killed just after a `leave` lacked the leaver's seal, so that the next call's answers exited 3.

**Cause.** A member whose sums were equal counted as a holder, though sums cover what is only in memory. And a taker answered once it had saved the messages and arrivals, but not the seal and the visit's end.

**Fix.** One who has said that it is still fetching, and has not finished, is no holder. A taker answers once all that it had is on its disk.

**Tests.** `ALeaver.FailsIfTheOnlyOneWhoStaysCannotSaveWhatItHolds` and `.WaitsUntilItsSealIsOnTheDiskOfOneWhoStays`. Both failed before, and the tester's two scripts now pass on real processes.

**Cost.** A `leave` always waits for one sync at a taker.
