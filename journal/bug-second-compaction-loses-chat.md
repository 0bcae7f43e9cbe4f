# A flood could push chat off the disks, by making the log start again twice

**How it showed.** By reading: a log that passes 32 MB becomes `.log.previous`, and replaces the one before. So 64 MB of entries erased every message that the node no longer held in memory.

**Fix.** Before `.log.previous` is replaced, the messages that only it has are appended to `.log.chat`, in the same records. If that fails, the log is not put aside, and the write is tried again.

**Test.** `StateFolder.KeepsEveryMessageHoweverOftenTheLogStartsAgain`.

**Cost.** A new file, which is never cut: it grows with the chat, and with a flood of chat until the flooder is removed. Putting a log aside now reads both files, off the node's thread.

**Not taken.** Keeping every old log. Tickets and guests' arrivals, which outsiders can cause, would then fill the disk.

**Tried against the fix.** It had faults of its own: see [a flood's log](bug-flood-fills-disk.md).

**Found by** the review of b8965d0, in its part on the record, while reading the code.
