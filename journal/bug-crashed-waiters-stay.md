# People who crashed in the waiting room stayed listed as waiting

**How it showed.** Six of twelve who waited were killed. After 100 s the chair still saw four to six of them.

**Cause.** On the ring of runs a member watches only the first outsider that lives, and outsiders watch nobody.

**Fix.** A node also watches every outsider that it has had a link to, and keeps that link.

**Tests.** `Attendance.ThoseWhoCrashAtTheDoorNoLongerWaitThere`.

**Cost.** Links to somebody who waits, or has been removed, are kept alive for as long as that node runs.

**Found by** a tester of [the fix for members](bug-outsider-hides-crash.md), with real processes.
