# Checks from forged addresses kept new guests out

**How it showed.** With 1,000 checks a second from somebody who had the link, 21 guests of 30 were refused at their first check.

**Cause.** Openings are rationed, since each costs a signature, and nothing in a check tells a forged address from a guest's.

**Fix.** A check that finds no opening is still answered, and its address is noted in a table of fixed size (`src/webrtc/lobby.h`). Its hello is answered with a DTLS cookie, and costs nothing more.
Whoever returns the cookie, or comes by TCP, draws on a second ration. A connection that has not shaken hands in a second is the first to give way.

**Tests.** `AnEndpoint.KeepsOpeningsForGuestsThoughSomebodyWithTheSecretForgesAddresses`, `.OpensEveryGuestsConnectionThroughAFloodOfForgedChecksAndHellos`, `.OpensNothingForACookieThatWasSentToAnotherAddress`, `.TakesHellosInPiecesAndOutOfOrderWithOrWithoutACookie`.
The first of them used to ask whether a check had opened a connection. Now that a cookie comes between, each of its guests has to finish its handshake.

**Cost.** One more round trip for a guest who comes when the first ration is spent, and 2.5 MB from then on. A node may open 512 connections in a second, where it was 256.

**Found by** a reviewer who attacked the fix of [the guests who were crowded out](bug-guests-crowded-out.md).
