# After an upgrade, a new link stranded those who had come while the chair was away

**How it showed.** With an older program, somebody took part on a day when the chair was away. All upgraded, and `new-link` sent that member to the waiting room.

**Cause.** Older programs wrote no sightings. Only a chair took their visits for sightings, and only those on its own disk.

**Fix.** Every node does, and reports them if it is one of those who report.

**Test.** `Doors.AVisitThatOnlyAMembersOlderLogHoldsStillCounts`.

**Cost.** A made-up visit in a reporter's older log counts as seen, with a share of that member's credit.

**With two chairs** it still happened, as they are then the only reporters, and their logs lacked that visit. Now the other members step in for those whom no sighting lists, twice as many with each round. `Doors.SoItDoesWhereTwoChairsDoTheReportingButItPassesNoLock`.

**Dates.** These sightings were dated today, or by the last arrival of anybody in the old log. A tester of the fix showed that a visitor of three days ago then passed today's lock. Each is now dated by its own last visit. `Doors.NorBecauseSomebodyElseInThatLogCameToday`.

**Limits.** A member who has that visit must be in for some seconds of its first run after the upgrade, or for half a minute in the largest meetings.

**Found by** a tester of the operator's tools, and the case of two chairs by another.
