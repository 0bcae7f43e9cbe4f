# A stranger with a copy of one guest's packet could freeze a node

**How it showed.** With 5 Mbit/s from the stranger, a node's speech went from 400 frames in 8 s to none.

**Cause.** A recorded ICE check is enough to finish DTLS and SCTP. The stranger left 2,040 fragments, and then sent chunks that each went through all of them. Nothing counted a connection's work.
Acknowledgements, pings and watches could be used in the same way. A watch made the host go through every member for every guest, even if its sender had never said hello.

**Fix.**
- A connection that has not been greeted is closed after 16 kB.
- A node opens 256 connections in a second at most, and one in 5 s for copies of one check.
- Fragments gone through, and messages, are counted as work. Each connection has enough for 250 messages a second, and all share a stock for 10,000 more. Beyond both, its packets are as if lost.
- A watch from somebody who is not here does nothing, and beyond four in a tick they wait for the next.

The same attack now leaves 400 frames of 400.

**Tests.** `AnEndpoint.EndsAConnectionThatSaysMuchBeforeItHasProvedItself`, `.StopsReadingAConnectionThatMakesItGoThroughAllThatItHolds`, `.ReadsOnlySoManyMessagesInASecond`,
`.OpensOnlySoManyConnectionsInASecondAndOneForCopiesOfACheck`, and `Guests.AFloodOfWatchesMakesItsHostWorkOutWhatToSendOnlyAFewTimes`.

**Cost.** In a rush, a guest's check may have to be repeated, and its watch may wait 100 ms. No format changed.

**Not taken.** One such chunk to a packet. A datagram can hold over twenty packets, and it left the other ways open.

**Attacked.** Anybody with the secret, locked out or not, had two ways round the count. The first 256 fragments were free for each of a packet's 147 chunks; now 1,024 steps are free for the whole packet.
And each of 512 connections had a full share; now only a guest who has been taken in does, and any other has enough for 30 messages a second.
`AnEndpoint.CountsTheWorkOfManyChunksThoughFewFragmentsAreHeld`, `.GivesAFullShareOfWorkOnlyToGuestsWithASeat`.

**Found by** the review of b8965d0, in its part on security.
