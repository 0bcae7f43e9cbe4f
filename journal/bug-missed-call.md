# A missed call passed for none

**Found by** testers of the core and of the operator's tools, on real nodes.

**How it showed.** Each answer exited 0.

- An organiser who was first in, with `import-key` on an empty folder or with a backup from before anybody came, got an empty record.
- So did a chair whose backup had the log and not the history. It closed a vote 0 to 0 that stood 4 to 0.
- A chair who had missed a call, and was joined by one newcomer, closed a vote 1 to 0 that stood 1 to 3. So did one who woke alone after somebody had crashed.

**Cause.** Every known run was sealed, and the runs of the missed call were not known. The only guard was against being alone: any link ended it, and a chair who knew of nobody was exempt. The close had a rule of its own, which any silent node switched off.

**Fix.** `Continuity` says whether a node is *up to date*, and both the verdict and the close go by it. After a start or a loss of touch that takes the visits of a member who is, or of a second sound folder. A newcomer is not sound until it has been up to date. A folder notes the time at which its `identity` file last changed status, which no copy has, and so knows when it is a copy.

| option | |
| --- | --- |
| Every lone restart exits 3 | It needs no mark, but a meeting of one node and its guests would never again be whole. |
| Most of the last call's nodes must be back | A small call after a large one would never be whole. |
| Find the breaks between calls by the visits' dates | The testers' missed call was a minute long, and clocks can be hours off. |
| **Two sound folders, or all who are known** | Two who have both missed a call, and are first in, still take their part for whole. |

**Tests.** `AMissedCall.*`. Six failed without their fix, and four guard against false alarms.

**Cost.** A bit in the answer of a walk, and a few bytes in the log. A call of one old member and newcomers exits 3, after 4 s, until another old member comes or that call is over. `chmod -R` or `chown -R` makes a folder pass for a copy.

**What failed.** At first any newcomer became sound once it had been through a call. One that had the history from a damaged folder then made that folder's loss good on the next day, which an older test caught. A tester of the fix then closed a vote from an empty folder beside one stale member: only a question from the disk counted as older than the run. It now goes by its date too.

**Left.** The same tester restored with `rsync`, which skips the unchanged `identity`, so no copy is seen. [That](bug-backup-put-back.md) and [the two who both missed a call](bug-both-missed-a-call.md) were narrowed later.
