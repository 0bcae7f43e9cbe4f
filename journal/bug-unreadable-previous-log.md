# An old log that could not be opened for a moment was deleted, with its only copies of messages

**How it showed.** With no file descriptor to spare just as the log began afresh, a message that was only in `.log.previous` was gone from the state folder.

**Cause.** A read that failed gave zeros. They held nothing to move to `.log.chat`, so the file was removed.

**Fix.** The file is removed only if it was read whole. If neither log can be read, the write fails and is tried again. If only the old one cannot, what could be read is moved, and the file is kept as `.damaged`, so that it stops no saving.

**Tests.** `StateFolder.KeepsThePreviousLogsMessagesThroughAMomentWhenNoFileCanBeOpened`, `StateFolder.APreviousLogThatCanNeverBeReadIsKeptAndStopsNoSaving`.

**Cost.** A file that is kept as damaged holds its room until its owner deletes it, and `tidemesh chat` does not read it.

**Found by** somebody during the round's mending. Who it was is not recorded.
