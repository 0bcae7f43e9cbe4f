# A node that woke after a night listed a leaver, and called its list sure

**Found by** a reader of the record's promises, on real processes, 3 times of 3.

**How it showed.** One member slept, and another left meanwhile. For 26 s after waking, the first listed the leaver as present, with no `people_partial`.

**Cause.** Those who were listed before a long sleep are left out of the comparisons, so the lists matched. They are suspected 10 s later, and given up after 15 s more.

**Fix.** The list is partial while it has such a member who is not yet shown as out of reach, or whose run is known to have ended.

**Test.** `AnAbsence.LeavesNobodyOfYesterdayOnAListThatIsCalledSure`.

**Cost and limits.** The name still stays for those 26 s, in which that node says that it is counting. To drop it as soon as its seal comes would be quicker, and was not built.
