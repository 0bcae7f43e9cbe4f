# The attendance gave times of leaving that nobody had seen, and lacked some that were seen

**How it showed.** A laptop that woke after the call moved a member's time of leaving to its own waking. A member who slept for half a minute, took part again and later crashed was shown as
leaving during the sleep. One who crashed and was back within seconds kept a row with no end.

**Cause.** A node took every member that its mesh gave up for one that had just left, even if it had itself been asleep or alone. Nothing undid a departure. And a restarted member was
counted as the witness of its own last run, of which it knew nothing.

**Fix.** `Witness` notices when its node has been asleep or without a link for over 4 s. For two minutes after that it records only the going of members whom it has been linked to since.
A member who finds a departure about its present run writes its visit again, and only later departures count. A member is not its own witness. Since a witness may now decline, or may have crashed
too, the next two by key stand in after 10 and 20 s, with the time at which they saw it.

**Tests.** `Attendance.*`.

**Cost.** In a meeting of two, the one who is left alone by a crash gives no time for it. A member who was given up writes one more entry. No format changed.

**Limits.** The time is by the witness's own clock.

**Not taken.** A new row after a long silence: the attendance promises one row for each visit, and a member who came back has not left. That has since got a bound of 5 minutes: see [sleeper-attends-all-days](bug-sleeper-attends-all-days.md).

**Tried against the fix.** Three members who are consecutive by key crashed: it held. With six, the times were 30 to 38 s late, so a departure is now dated by when the mesh first missed the member, which also ends the longer delay for speakers.
With the first three witnesses asleep for 6 s, nobody wrote a time, so everybody who saw it now stands in, in turn. `Attendance.ThoseWhoCrashTogether...`, `.SomebodyWhoseFirstWitnessesAllSlept...`.

**Found by** the review of b8965d0, in its part on the record, and by the outside check of the promises.
