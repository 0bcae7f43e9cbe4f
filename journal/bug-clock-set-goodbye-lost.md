# Leaving just after a clock was set forward wrote no goodbye

**How it showed.** A member's clock was put right by an hour, and it left 16 s later. Its row ended by the old clock, and it could walk in after the door was locked.

**Cause.** A node that stopped within 30 s of a leap of its date took the leap for a sleep, though its links had worked since.

**Fix.** It says goodbye. That bears the new date if a link has answered since the leap, which takes under a second, and else the last date before the leap. In case it did sleep, it defers to the witnesses, as [one that stops offline](bug-offline-goodbye.md) does.

**Tests.** `AnAbsence.IsNotWhatLeavingSoonAfterAClockIsSetMakes`, `AnAbsence.ThatOnlyTheDateShowsIsNotUndoneByAGoodbye`.

**Cost.** One more entry in that case.

**Found by** a tester of the attendance.
