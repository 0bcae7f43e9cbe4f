# `watch ID` gave whoever had taken that id for a name

**How it showed.** A member called itself by a drone's 64 digits, and `tidemesh watch` with that id recorded the member.

**Cause.** Names were preferred to ids.

**Fix.** A whole id means only that key. Four digits or more that are both a name and the start of another's id fit two members, which is an error that lists them.

**Test.** `Watch.AnIdNeverMeansOnlySomebodyWhoHasTakenItForAName`.

**Cost.** None.

**Attacked.** The reproducer passes, and reading found nothing.

**Found by** the review of b8965d0, in its part on the clients.
