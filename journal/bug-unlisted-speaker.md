# Somebody was heard and seen, and was on no list

**Found by** a tester of guards and limits, on real processes.

**How it showed.** A client of a relay said `leave`, and then sent speech and video. Others played it. It was not among the people or in the attendance.

**Cause.** `Meeting::may_send` did not ask whether anybody had joined at that node.

**Fix.** It does. So the sender's node refuses the frames, and listeners do not fetch those of a changed one.

**Test.** `Gates.ANodeAtWhichNobodyHasJoinedIsNeitherHeardNorSeen`.

**Cost.** None.
