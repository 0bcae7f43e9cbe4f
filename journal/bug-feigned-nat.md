# A cheat could make an open member call itself a cone

**How it showed.** A door that is linked to every honest member has only the unlinked for witnesses. One that answered only after being sent to turned the door into a cone. Guests are not sent to a cone.

**Cause.** `OpenCheck` counted the same witness again and again.

**Fix.** Each witness counts once.

**Test.** `Witnesses.OneThatFeignsANatDoesNotCloseADoor`.

**Cost.** A false verdict of open needs two witnesses to end it, or four if the walled are linked.

**Several together** could still do it. Now they cannot outweigh [a dial-back](bug-false-open.md) that arrives, unless they are most of the meeting. Whoever last got through is asked in every round (`Witnesses.NorDoSeveral`).

**Found by** a reviewer who attacked the fix of [the false verdict of open](bug-false-open.md).
