# A chair that had been paused dated its orders before the pause, so they lost to earlier ones

**How it showed.** On seed 911047 of `DrawnWithAFlood`, with no wrong clock, a chair woke after 227 s and gave two orders. Both lost to orders that were given while it slept. A removal is lost in the same way.

**Cause.** The summaries in its socket bore the dates of when it fell asleep. It took them for the members' present date, and none of those members was there to send a newer one.

**Fix.** For a second after a pause a node takes no dates from summaries.

**Test.** `WrongDate.InLettersThatWaitedWhileAChairSlept...`.

**Cost.** A node whose clock is wrong learns that up to a second later after a pause.

**Found by** a seeded test, `DrawnWithAFlood`.
