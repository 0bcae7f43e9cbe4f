# The chairs were not shown a lost removal of somebody who had once been admitted

**How it showed.** A [removal was lost](bug-unknown-witness.md) at a dismissal, and that person's older certificate was in force again. No chair was told. A notice that was shown also went when its author had left and the door was locked.

**Cause.** Any order but the one that the notice named was taken for a chair's answer, and its author had never held the older certificate. And the author had to be admitted at that moment.

**Fix.** Only an order that is stamped after the notice answers it. While the notice's stamp is ahead of the date, any other order still does. A notice counts until its author is removed.

**Test.** `Doors.AlsoIfAnOlderCertificateIsBackInForceAndTheDoorIsLocked`.

**Cost.** A notice from a clock that is ahead can show late, or once more after it was answered.

**Found by** a tester of the fixes to the meeting's record.
