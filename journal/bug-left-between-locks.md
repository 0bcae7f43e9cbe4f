# Somebody who had left came through a lock that followed a waiting room

**How it showed.** A deputy left, and the chair turned on the waiting room. A member left, and the chair locked the door. That member joined again and was let in. So it was after a restart, and a day later.

**Cause.** The chair [corrects its roll](bug-lock-strands.md) for those who were in. A second order took over the date of the first, by which the member had not yet left. The deputy's sighting then proved that it belonged on the roll.

**Fix.** Arrivals and sightings still go by the first order. Goodbyes and the 12 hours go by the stamp of the latest, which is already on the disk.
A goodbye by a clock that is ahead seemed to come after any order, even a first. Its author now counts as heard out, and is not added.

**Tests.** `ClosedTwice.*`.

**Cost.** Somebody whose goodbye was dated ahead, and who came again beyond a cut, needs a chair to admit them.

**What the fix broke.** A tester of it found that a member who had once left by a fast clock, and was back, no longer counted as a witness. It does again. `UnseenMembers.AlsoIfTheirWitnessOnceLeftByAFastClock`

**Found by** a tester of the fixes to the meeting's record.
