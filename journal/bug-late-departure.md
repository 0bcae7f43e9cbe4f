# A crash was dated over half a minute late, or long not noticed

**How it showed.** Once with real processes, 40 s late. That run was not traced. In virtual time, with eight members who were killed, paused and cut off at random, 5 crashes of 300 were dated 31 to 37 s late.

**Causes.** The time of leaving is when the member was first suspected.

1. A newcomer, or a node that had restarted, took the watcher's place on the ring. The old watcher stopped, and the new one began its 10 s afresh.
2. A node that had only just started was told of the dead member by one who had missed the news. It dated the crash by its own suspicion, and the latest witness counts.
3. A watcher that could not reach a living member had doubled its patience, up to five minutes, and nobody else watched. This one was found by reading.

**Fix.** 1. Whoever has missed a neighbour for 1.5 s goes on watching until it answers or is suspected. 2. A node is no witness of one who never answered it and was suspected within 15 s of being listed, unless that visit had only just begun.
3. A member is also watched by the one whom it watches, with 2 s more patience. That needs no new link.

**Tests.** `AWatchedMember.*`, `Attendance.ANodeThatCameOnlyAfterACrashDoesNotDateIt`. None of 600 such random runs was then late, and none lacked a time.

**Cost.** A path that fails between two neighbours raises suspicions about both. A crash has no time if all its witnesses came just before it or after it, and had no link to that member.

**Limits.** A member that neither of its neighbours on the ring can reach is still noticed late.

**Found by** a tester with real processes.
