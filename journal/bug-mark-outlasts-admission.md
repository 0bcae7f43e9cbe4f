# The attendance said `admitted = no` of time for which a chair had admitted somebody

**How it showed.** Somebody slipped past a lock, and a chair admitted them a minute later. A short absence does not end a visit, so the whole of it was one row, with the mark.

**Fix.** The row ends at the first certificate or opening of the door after the mark, and a second row has the rest. That is worked out from the orders, so nothing new is written, and old meetings gain it too.

**Not chosen.** To begin a new visit whenever somebody is let back in misses the person who is admitted before their host has heard of the lock: they are never put out.

**A second fault came out with it.** A visit that spanned a removal which was soon taken back had no mark while it went on, and got one when it ended. It now gets none.

**A new link.** Somebody who slipped past one, and came back with it, kept the mark, since a ticket has no lasting date. Only guests did: a node takes a link as it starts, and each run has its own rows.
A guest's seats are joined into one row, and the mark was on the row. But a host's word is only about its own seats, and about none that it gave once it knew. So the first seat that no such word covers now begins a new row.
That too needs no new entry. A word that says "let in by its link" was weighed and not built: whoever slipped in could write it about themselves, or else it would need a witness who stays.
Somebody who moves on to a second host that has missed the link too, and never hears of it, is unmarked there, as is any visit to such a host.

**Tests.** `SlippedPastALock.*`, `SlippedPastANewLink.*`, `AHostThatIsCutOff.ButOnlyUntilAChairAdmitsIt`, `AnAbsence.ByARemovalThatIsSoonTakenBackLeavesNoMarkOnceThatVisitEnds`.
