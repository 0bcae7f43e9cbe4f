# A long log on a nearly full disk took no more orders

**How it showed.** The log had passed 32 MB, and the disk had room for thousands of orders but not for a second copy of what the node held. Every order then exited 1, and nothing more was saved.

**Cause.** Once the log was due to begin afresh, every write tried only that.

**Fix.** If it fails, what is new is appended. The next try comes after another 32 MB, or at the next start.

**Test.** `SmallDisk.ALogThatHasNoRoomToStartAgainStillTakesOrders`.

**Cost.** None.

**Limits.** After an append has failed, the node still needs room for all that it holds.

**Found by** a tester of the operator's tools, while reading the code.
