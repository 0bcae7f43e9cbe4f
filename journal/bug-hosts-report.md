# A member who was no chair got the chair's report

**Found by** a tester of guards and limits, on real processes.

**How it showed.** Ben's node hosted a guest who chaired. `tidemesh chair report` then gave Ben the whole call's report.

**Cause.** A node had one timeline for any chair at it, and saved it. The command reads the disk.

**Fix.** What a node records only for a guest is kept apart, in memory.

**Test.** `Guests.WhoChairLeaveNoReportWithAHostWhoDoesNot`.

**Cost.** Such a guest's report begins again if its host restarts, as it does when it moves to another.
