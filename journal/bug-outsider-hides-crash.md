# While anybody waited at the door, a member who crashed could stay listed for good

**How it showed.** With eight in the waiting room, four of six members were killed. After 100 s two to four were still listed, their visits had no end, and no message became *Delivered*.

**Cause.** Each node watched the ring of runs up to its first living successor. That could be an outsider, who watches nobody.

**Fix.** The walk goes on past outsiders, to the first living member.

**Tests.** `Attendance.ThoseWhoWaitAtTheDoorHideNobodysCrash`.

**Cost.** One more link for a node whose successor is an outsider, until outsiders were [left to their keepers](bug-outsider-meets-all.md).

**Found by** a tester of the core, with real processes.
