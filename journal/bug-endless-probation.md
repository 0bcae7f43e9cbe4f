# A member whom its watcher could not reach dropped out of lists for a moment

**How it showed.** With no fault, in a meeting of an office and some who were behind firewalls, members lacked somebody who was there for up to a second, after 10, 30, 70 and 150 s.

**Cause.** A suspicion strikes off at once a member that is believed on credit and is still on probation. Probation ended only on a timer that does not run in a quiet meeting.

**Fix.** It ends by its age, before a suspicion is weighed.

**Test.** `Attendance.SomebodyWhomOthersCannotReachStaysOnEveryList`.

**Cost.** One who crashes in a quiet meeting stays listed for the usual 15 s after it is suspected, where some nodes dropped it at once.

**Found by** a tester of the operator's tools.
