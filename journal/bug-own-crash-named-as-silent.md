# A node named its own crashed run as silent

**Found by** a test that failed once in three runs, and had been eased for that: `LongMeeting.*`.

**How it showed.** A node was killed, and started again with all of its folder. `chat` exited 3: "there is no word from Ada; a node that crashed is back with a copy of its folder". Killing the second run at each of its disk operations in turn showed two causes, on real processes.

**Causes.** A node that finds nobody counts as in by the clock, but tells of its crashed run only at its next tick, up to 0.1 s later. An answer could come between.
And it told only of the run with the last note in its log. If it died when its log had its own note, and its history not yet that word, nobody ever told of the run before. That one was silent for the rest of the call, at every member.

**Fix.** No answer is given before the node has opened its run. It tells of every run in its log that is still open and has no such word.

**Tests.** `AnOwnCrash.*`. `LongMeeting.*` asks for the exact reason again.

**Cost.** The first answer of a lone node can come 0.1 s later.
