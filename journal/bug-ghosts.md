# Somebody who left yesterday was recorded as leaving today

**How it showed.** A laptop woke with the announcement of a member that had crashed an hour before. The others listed it until they gave it up again, and the attendance then gave that as the time when it left.

**Cause.** A witness recorded the departure of any run that left its directory.

**Fix.** A run that a witness has listed for under two minutes, and never had a link to, may be a ghost. Its departure is not recorded if one already stands, or if its visit began over half an hour ago.

**Tests.** `AGhost.*`.

**Cost.** A member of long standing who crashes gets no time of leaving if all three of its witnesses have known it for under two minutes, and none had a link to it.

Ghosts also [got on rolls](bug-ghost-on-roll.md).

**Found by** a reviewer who attacked the fix of [old announcements](bug-sleeper.md).
