# Copies of 512 checks kept every guest out

**How it showed.** A stranger held 512 connections, and no guest could open one.

**Cause.** Only a connection that had not finished its handshakes gave way, and those need no secret. The 256 places for TCP had the same fault: a copied check was enough to keep one.

**Fix.** The oldest connection that has not said hello gives way, however far it has come, so a guest who is still shaking hands is the last to go.
A place for TCP is kept only by the path that a proven connection is using.

**Tests.** `AnEndpoint.ConnectionsThatHaveProvedNothingGiveWayHoweverFarTheyHaveCome`, `.ACopyOfAGuestsCheckProvesNothingOfThePathThatItCameBy`.

**Cost.** None.
