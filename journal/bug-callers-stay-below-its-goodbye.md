# A caller who had hung up under a fast clock was unlisted, and a lock put it out

**Found by** a tester of the core, on real processes.

**How it showed.** A bridge's node was alone, with a clock two hours fast, while a caller came and went. Once the node went by the members' date, the same key came again. The chair did not list it, and the next lock left it out. A change of its vote was taken, and did not count.

**Cause.** Each arrival numbered its stay and its ballots from the date alone, and so below that key's last goodbye and ballot.

**Fix.** A stay is numbered above the key's goodbye, seat and pass, and a ballot above its earlier ones.

**Tests.** `PeopleOfAClientWithAFastClock.*`.

**Cost.** One look through all seats at a caller's arrival and departure.
