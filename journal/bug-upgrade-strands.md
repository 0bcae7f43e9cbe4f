# After an upgrade, a new link stranded those who had come while the chair was away

**How it showed.** With an older program, somebody took part on a day when the chair was away. All upgraded, and `new-link` sent that member to the waiting room.

**Cause.** Older programs wrote no sightings. Only a chair took their visits for sightings, and only those on its own disk.

**Fix.** Every node does, and reports them if it is one of those who report.

**Test.** `Doors.AVisitThatOnlyAMembersOlderLogHoldsStillCounts`.

**Cost.** A made-up visit in a reporter's older log counts as seen, with a share of that member's credit.

**Limits.** One of the two reporters has to have that visit, in its first run after the upgrade.

**Found by** a tester of the operator's tools.
