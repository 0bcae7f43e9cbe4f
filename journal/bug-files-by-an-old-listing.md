# Files went by an old look at the disk

**Found by** a tester of the core, on real processes.

**How it showed.**

- Two keepers deleted a delivered file, and a fourth member came. The file was *sent*, with one other copy.
- Another program used up the disk. With 6 MB free the node still took others' files, until none was left for its orders.
- Uploads that were open together passed the 4 GB.
- A keeper moved away 2 GB of one person's files, and still refused that person's next.

**Cause.** The folder was listed at the start, and again only when that old list said that it was full. A file in memory was taken to be on the disk.

**Fix.** The folder is listed about once a second while any file is in memory, which is whenever receipts are given, and after any refusal for room. The write itself checks the 500 MB that must stay free. Open uploads count together.

**Cost.** One listing a second, on the disk's thread, until 30 s after a file's last use. A copy that is deleted within the second before a receipt still counts, as one that is deleted just after it does.

**Tests.** `Files.ACopyThatItsKeeperHasDeletedDoesNotCount`, `Files.ThoseThatAreHandedInTogetherShareTheRoom`, `Files.ThoseThatAKeeperHasMovedAwayLeaveRoomForTheirAuthorsNext`, `AFileOfTheChat.IsNotWrittenIntoTheRoomThatMustStayFree`.
