# A stop was lost if it came before the order that makes it count

**How it showed.** Ben and Cy were cut off. A deputy was appointed and muted Ben, and the organiser relented as the cut healed. In 9 of 60 trials Ben was on the air with no click.
Three more ways were found by reading, and shown in virtual time. A muting of all came before Ben's own dismissal. A dismissal put an old muting in force again. Or the bearer's allowance of work ran out between an order and its stop.

**Cause.** A stop travels only with the order that lifts it, and nobody is sent an order twice. Cy could not check the stop yet, and passed the order on without it. And a page goes by a stop's id, which it had seen in the next two cases.

**Fix.** The appointment of a stop's author goes ahead of the order, in the same letter. A stop that an older program sent without it is passed on too. The stops in a letter are read if any of its orders was taken.
A muting that passes a chair by has another id than one that stops it. A dismissal that puts somebody under a muting [says so](bug-appointment-stops-microphone.md), and is a stop itself.

**Tests.** `Stops.*`, `StopsOfANewDeputy.*`. `DrawnStops` draws orders, appointments, dismissals, cuts, losses and reorderings, and works out from the commands alone what must go off. With no fault nothing else may.

**Cost.** About 150 bytes in a letter for each chair whose lifted stops it holds. Older programs read all of it.

**Still open.** The log keeps only the latest muting of all and the latest dismissal. So one that stopped Ben is hidden by a later one that does not, if both fall in one cut: `known.stop-behind-another`. The drawn test leaves those orders out.
By reading, a stop is also missed if a chair who had not heard of it lifts it across another cut, or if it is an old bar that comes back when a spotlight ends.
Naming the earlier muting in the appointment was weighed, but its one spare field is in use. Turning the device off whenever one might be hidden would stop every new deputy. Stops would have to be compared between nodes as orders are, which was not tried.

**Found by** a tester of the earlier fix, with real cuts.
