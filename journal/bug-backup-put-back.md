# A backup that was put back over the original passed for it

**Found by** testers of the operator's tools, on real nodes.

**How it showed.** After `rsync -a` from a backup, a lone organiser got an old chat with exit 0 and could close a vote on it. `chat --saved` exited 0, empty, on a backup that had left the history out. The other way round, `cp -al` or `tar --atime-preserve` made the original pass for a copy.

**Cause.** A folder knew a copy by the time at which `identity` last changed status. `rsync` skips that file, and a hard link changes that time.

**Fix.** Each meeting has an empty file, `meeting-ID.mark`, whose times of birth and writing name the folder. The history is only appended to, so its times of writing and of status are the same, unless an older one was put in its place with its time kept. A start that finds that makes a new mark. A log that tells of a run, beside a history that has none, fails `chat --saved` and the saved transcript.

**Tests.** `ABackup.*`, on a real node. Five failed without their fix, and one guards against false alarms.

**Cost.** One more file.

## The stamp

That left two faults. `rsync -rc` keeps no times and skips the mark, so it went unseen. And `cp -al`, `chmod -R` or `tar --atime-preserve` on a stopped folder changed the history's time of status, and so made a copy of it.

**Fix.** Each start and each orderly stop makes the empty `meeting-ID.stamp` anew, and notes its birth and the history's length in `.stamped`. Any restore puts the older note back, and none can give a file its older birth. If the note fits and tells of a stop, the history's times are not looked at.

**Tests.** `ABackup.NorByLinksModesOrTimes*`, `.OrOnlyThoseThatDiffer*` and `.AlsoIfItIsOfTheRunThatThenLeft` failed without it.

**Cost.** Two more files, which older folders simply lack, and two small writes at each start and stop.

**Left.** After a crash only the history's times can tell. So a backup of that same run which is put back with new times goes unseen (`known.backup-restored-in-place`), and a link or a `chmod` before the next start makes a copy (`known.links-after-a-crash`). To tell those apart, the stamp would have to be made anew at every write. That would triple the waits for the disk of each message, and files would vanish under any backup of a running node.
Windows gives a new file the birth of one that had its name a moment before, so the stamp is not counted on there.

**A snapshot of the whole disk cannot be known.** Let a node be cut off at the moment of the snapshot. In one history it crashes at once. In another it takes a message, crashes, and its disk is rolled back. Every byte and time on every disk is then the same. The first must end whole, or no crashed node would ever be accounted for. `known.disk-snapshot`
