# A malformed frame was refused ahead of frames that were held

**How it showed.** While the node caught up, a client got the refusal of its second frame before the answer to its first.

**Cause.** A request that could not be read was refused at once.

**Fix.** Its refusal waits in line with the held frames. That of an unreadable action waits behind the other actions' answers.

**Test.** `PausedSpeaker.AMalformedFrameIsRefusedInItsTurn`.

**Cost.** None.

**Found by** a tester of the clients, by reading.
