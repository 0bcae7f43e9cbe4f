# A removal that outlasted its chair's dismissal could still be lost, or be renewed

**How it showed.** By reading, and in [drawn meetings](drawn-meetings.md). The only witness of a removal lost it on a restart, if its write was torn after the dismissal, or if a failed write had been repeated.
A removal that a void `admit` had overruled did not come back, and after a compaction no overruled order did. A chair who had been appointed again signed an old removal anew, which then beat later `admit`s.

**Cause.** The countersigned copy came after the dismissal in a write, and before it in a repeated one, where loading took it for a duplicate. Only orders in force were countersigned or compacted.
And a chair moved a removal's stamp past its own last dismissal.

**Fix.** A write with a dismissal begins with its countersignatures. Loading remembers stale orders as overruled, so the dismissal brings back the one that stands. Overruled orders are kept by a compaction, and countersigned.
A chair signs a removal again only with the same stamp.

**Tests.** `OnlyWitness.*`, `Dismissing.ARemovalStaysThoughAVoidOrderHadOverruledIt...`, `Dismissing.AChairWhoIsAppointedAgainDoesNotRenewItsOldRemoval`.

**Cost.** A few more records on the disk, in the same format. Somebody whom a deputy removed and admitted again, both unheard by the organiser, is removed once that deputy is dismissed.

**Found by** a reviewer who attacked the fix of [dismissals](bug-dismissal-loses-orders.md), by reading and with [a seeded test](drawn-meetings.md).
