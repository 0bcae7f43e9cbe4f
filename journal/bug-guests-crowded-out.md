# Copies of 512 checks kept every guest out

**How it showed.** A stranger held 512 connections, and no guest could open one.

**Cause.** Only a connection that had not finished its handshakes gave way, and those need no secret. The 256 places for TCP had the same fault: a copied check was enough to keep one.

**Fix.** The oldest connection that has not said hello gives way, however far it has come, so a guest who is still shaking hands is the last to go.
A place for TCP is kept only by the path that a proven connection is using.

**Tests.** `AnEndpoint.ConnectionsThatHaveProvedNothingGiveWayHoweverFarTheyHaveCome`, `.ACopyOfAGuestsCheckProvesNothingOfThePathThatItCameBy`.

**Cost.** None.

**Attacked.** With 1,500 copied checks, or new ones from one address, a stranger took all 256 openings of each second. Now the last 48 are kept for checks that are new to the node, from networks that have had few
(`src/webrtc/openings.cpp`): `AnEndpoint.KeepsOpeningsForGuestsThoughAStrangerHasThousandsOfChecks`. One office's guests come in at 208 a second, 400 within 2 s.

Somebody who had the secret and could also forge addresses [could still take them](bug-forged-openings.md).

**Found by** the review of b8965d0, in its part on security.
