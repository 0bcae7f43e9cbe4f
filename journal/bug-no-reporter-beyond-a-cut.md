# A lock in a partition put out those who had joined beyond it, if both chairs were on one side

**How it showed.** A chair and its deputy were cut off. Four joined on the other side, and 16 s later the chair locked the door. Once the cut had healed they were locked out for good.

**Cause.** A roll is corrected by sightings from before the order. Only two members write those, and beyond the cut both chairs were still listed, so nobody there did.

**Fix.** A node that has lost its link to a reporter in the last 90 s reports by itself, if it has somebody to report and a whole round has brought no sighting.

**Tests.** `UnseenMembers.AlsoIfAllWhoReportWereOnItsSideAndAreStillListed`.

**Cost.** More sightings while a reporter is cut off or has crashed. Somebody who came in the last few seconds before such a lock can still be too late for it, and has to be admitted.

**Found by** a tester of the fix for chairs who are cut off, with real processes.
