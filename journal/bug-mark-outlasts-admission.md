# The attendance said `admitted = no` of time for which a chair had admitted somebody

**How it showed.** Somebody slipped past a lock, and a chair admitted them a minute later. A short absence does not end a visit, so the whole of it was one row, with the mark.

**Fix.** The row ends at the first certificate or opening of the door after the mark, and a second row has the rest. That is worked out from the orders, so nothing new is written, and old meetings gain it too.

**Not chosen.** To begin a new visit whenever somebody is let back in misses the person who is admitted before their host has heard of the lock: they are never put out.

**A second fault came out with it.** A visit that spanned a removal which was soon taken back had no mark while it went on, and got one when it ended. It now gets none.

**What is left.** Somebody who slips past a new link, and comes back with that link before their visit has ended, keeps the mark. A ticket has no lasting date.

**Tests.** `SlippedPastALock.*`, `AHostThatIsCutOff.ButOnlyUntilAChairAdmitsIt`, `AnAbsence.ByARemovalThatIsSoonTakenBackLeavesNoMarkOnceThatVisitEnds`.
