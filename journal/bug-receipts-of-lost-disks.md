# A message was *Sent* with one other copy

**How it showed.** In a meeting of two, the other member came back twice with an empty folder. A message that was *Delivered* became *Sent*.

**Cause.** Every key that had ever given a receipt was counted, and a node with an empty folder has a new key.

**Fix.** A receipt counts beside another only if it was given after that other member had come. Older ones are asked for again.

**Tests.** `Sent.CountsNoDiskTwiceWhenItsMemberComesBackWithoutIt`, `Sent.IsSaidOnceEnoughHaveJoined`.

**Cost.** One more round of questions when somebody joins while a message is not yet safe. Members who are never there together do not make a message *Sent*.

**Found by** a tester of the core, with real processes.
