# A backup that was put back over the original passed for it

**Found by** testers of the operator's tools, on real nodes.

**How it showed.** After `rsync -a` from a backup, a lone organiser got an old chat with exit 0 and could close a vote on it. `chat --saved` exited 0, empty, on a backup that had left the history out. The other way round, `cp -al` or `tar --atime-preserve` made the original pass for a copy.

**Cause.** A folder knew a copy by the time at which `identity` last changed status. `rsync` skips that file, and a hard link changes that time.

**Fix.** Each meeting has an empty file, `meeting-ID.mark`, whose times of birth and writing name the folder. The history is only appended to, so its times of writing and of status are the same, unless an older one was put in its place with its time kept. A start that finds that makes a new mark. A log that tells of a run, beside a history that has none, fails `chat --saved` and the saved transcript.

**Tests.** `ABackup.*`, on a real node. Five failed without their fix, and one guards against false alarms.

**Cost.** One more file. A link or a `chmod` on the history still makes a copy if nothing is appended before the next start. That fails safe.

**Left.** A restore that keeps no times and skips the mark, such as `rsync -rc`, and any restore in place on Windows: `known.backup-restored-in-place`. A file that names its own birth, written anew at each start, would narrow that, and was not built.

**A snapshot of the whole disk cannot be known.** Let a node be cut off at the moment of the snapshot. In one history it crashes at once. In another it takes a message, crashes, and its disk is rolled back. Every byte and time on every disk is then the same. The first must end whole, or no crashed node would ever be accounted for. `known.disk-snapshot`
