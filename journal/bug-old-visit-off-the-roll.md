# A lock shut out a relay that had run for over 12 hours and had just crashed

**How it showed.** A relay had been in for two days. It crashed with nobody to see it, the door was locked, and it could not come back.

**Cause.** The door's roll holds those who were in within 12 hours. For a visit with no end, that went by its beginning.

**Fix.** It goes by the last sighting, which is renewed every 3 hours.

**Test.** `Attendance.ARelayThatHasRunForDaysAndCrashedUnseenIsOnTheDoorsRoll`.

**Cost.** None.

**Limits.** A chair who hears of such a relay only after it has locked the door does not add it. It can be admitted by hand.

**Found by** a tester of the operator's tools, while reading the code.
