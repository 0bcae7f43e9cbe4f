# An upgrade on a full disk gave a part of the chat

**Found by** a tester of the operator's tools, with the real 0.2.0.

**How it showed.** `chat` printed 1,024 of 1,200 messages and exited 0, also after room was made. Meanwhile the log said every 2 s that everything had been saved.

**Cause.** The failure to copy the old logs' history was dropped, and a node reads only the copy. And an append to the log, even an empty one, was taken for the end of all trouble.

**Fix.** What could not be copied is loaded with the log. The node then holds it as unsaved, and writes it as it writes anything else, again and again. Everything counts as saved only when each file whose append failed has had one that succeeded.

**What we turned down.** Refusing to start: a full disk must not keep anybody from the call.

**Cost.** The old history is in memory until there is room.

**Tests.** `LongMeeting.OpensWholeOnADiskWithNoRoomToCopyIt`, `SmallDisk.IsNotSaidToHoldEverythingWhileAMessageIsUnsaved`.
