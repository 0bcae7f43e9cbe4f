# Behind NATs with a long memory, a false verdict of open lasted

**How it showed.** Sixty members restart together without their state folders, and 49 pass for open. If the NATs remember for 2 minutes, 33 still do after 5 minutes, and 4 after 12.
If they remember for 5 minutes, all 49 still do after 12.

**Cause.** `OpenCheck` takes a witness for shut out after 35 s of quiet, so one whose hole is still open upholds the verdict. What keeps the holes open for so long was not traced.

**Fix.** [A dial-back](bug-false-open.md) comes from a port that no hole is for, however long the NAT remembers.

**Test.** `Reaches.ComeRightBehindNatsWithALongMemory`.

**Found by** a reviewer who attacked the fix of [the false verdict of open](bug-false-open.md).
