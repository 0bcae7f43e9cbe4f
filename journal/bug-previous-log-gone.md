# `chat` exited 0 without its oldest messages once `.log.previous` had been deleted

**How it showed.** In a long meeting somebody deleted `meeting-ID.log.previous`, which looks like a rotated log. `chat` printed 1,025 of 1,041 messages and said nothing. The opposite happened too: if the log was begun afresh just after a start, `chat` later printed everything and exited 1.

**Cause.** [Only the archive](bug-damaged-history.md) had a length that it should have, so a missing previous log passed for one that never was. And a log that was begun before the node had caught up got no mark that it had all the chat, unless another message came.

**Fix.** `meeting-ID.aside` says how long the previous log should be. If it is still short when its turn to be archived comes, the archive keeps the gap. A mark that could not be written with a whole log is written as soon as the node has caught up.

**Tests.** `LongMeeting.AlsoIfThePreviousLogIsGoneAndOnceThatWouldHaveBeenReplaced`, and `Absence.ALogThatIsBegunAfreshBeforeItHasCaughtUpStillSaysThatItHadAllTheChat`.

**Cost.** One more small file. A previous log that an earlier version put aside is not missed. A node that begins its log afresh and stops before it has caught up still gives the needless warning.

**Found by** a tester of the operator's tools, with real processes.
