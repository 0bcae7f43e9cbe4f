# A long flood could fill the disk, and then cost orders

**How it showed.** By reading, and then in tests. `.log.chat` grew for as long as a flood lasted, until no order could be saved. If there was room to move old chat there but not to begin the log afresh, each try moved the same chat again.
Only 64 MB of a log were loaded, though a flooded node can write more, so its latest orders were lost at a restart. And a node that held over 32 MB began its log afresh at every write (read only).
If the old log could not be given its second name, it was replaced all the same, and its chat was gone.

**Fix.** Once there is a `.log.chat` and under 128 MB are free, the node warns, saves only orders, and gives no receipts for chat. It writes the rest when there is room, and tries to when it leaves.
`.log.previous` is deleted as soon as its chat has moved. Up to 256 MB are loaded, and a log is begun afresh when it has *grown* by 32 MB. On Linux, a log that can be neither linked nor copied is not replaced.

**Tests.** `SmallDisk.OnceOldChatHasNearlyFilledIt...`, `SmallDisk.ALogThatHasNoRoomToStartAgain...`, `SmallDisk.ALogThatCannotBePutAside...`, `Saving.AnOrderAtTheEndOfAVeryLongLogIsLoaded`.

**Cost.** On such a disk, chat and visits rest on the other members' disks.

**Not taken.** Cutting `.log.chat`: it may have the only copy of a message that was confirmed.

**Found by** a reviewer who attacked the fix of [the second compaction](bug-second-compaction-loses-chat.md).
