# The attendance counted the time that somebody spent removed

**How it showed.** A member was removed, and its node ran for 45 s more. Once it had been admitted again, its old row said that it had left 45 s later than it had said before.

**Cause.** A node said goodbye as it stopped, whatever its standing, and the owner's word beats a witness's. If it was killed instead, `admit` listed the dead run while its link still seemed up, and its going
was witnessed a second time. If it ran on and was admitted, it denied its departure.

**Fix.** Being shut out for over 5 s ends a visit, as [a long sleep](bug-sleeper-attends-all-days.md) does, and no goodbye follows. A run that has been seen to go is seen to go again only if it has answered since it was listed.
A guest's host writes its departure when it is shut out, and the page begins a new visit if it is admitted again.

At first any removal gave a second row. That broke `visits-true` in the check of the promises, for which a run that goes on is one visit. A node that is admitted again within 5 minutes now keeps its row, as after a short sleep.

A later try gave a second row after any removal, so that an admission would not take an end out of the record. It was undone. The manual has promised the 5 minutes since 561f9996, and the row of somebody who had slipped past a lock no longer ended with `admitted`, as it also promises.

The third try tells the two apart by the node's own standing. A removal of over 5 s ends the visit for good, as it does a guest's, so no admission takes an end out of the record. A wait at the door of under 5 minutes is still part of one visit, and `SlippedPastALock.*` hold its `admitted` row. `visits-true` allows a run one more row for each removal, and no other.

**Tests.** `AnAbsence.ByARemoval*`, `AnAbsence.ByALongRemovalEndsAVisit`, `AGuestsVisit.EndsWhenItIsRemoved`, `page.short_removal`. The page's new visit has no test.

**Cost.** None beyond that of the long sleep.

**Found by** a tester of the chairs' orders.
