# A crash was dated over half a minute late, or long not noticed

**How it showed.** Once with real processes, 40 s late. That run was not traced. In virtual time, with eight members who were killed, paused and cut off at random, 5 crashes of 300 were dated 31 to 37 s late.

**Causes.** The time of leaving is when the member was first suspected.

1. A newcomer, or a node that had restarted, took the watcher's place on the ring. The old watcher stopped, and the new one began its 10 s afresh.
2. A node that had only just started was told of the dead member by one who had missed the news. It dated the crash by its own suspicion, and the latest witness counts.
3. A watcher that could not reach a living member had doubled its patience, up to five minutes, and nobody else watched. With real processes that made a crash 150 s late.
4. When a crowd vanished, a survivor took over one of them every 1.5 s. The last of 70 was dated 76 s late.

**Fix.** 1. Whoever has missed a neighbour for 1.5 s goes on watching until it answers or is suspected. 2. A node is no witness of one who never answered it and was suspected within 15 s of being listed, unless that visit had only just begun.
3. A member is also watched by the one whom it watches, with 2 s more patience. That needs no new link.
4. Once six in a row have gone, a node that still hears somebody takes over three more for each, up to the first that answers. The last of 58 is then dated 22 s late.

**Tests.** `AWatchedMember.*`, `Attendance.ANodeThatCameOnlyAfterACrashDoesNotDateIt`, `.ACrowdThatVanishesAtOnceIsAllSeenToLeaveThen`. None of 600 such random runs was then late, and none lacked a time.

**Cost.** A few who are cut off together knock at all the rest after 9 s, and suspect them all some 15 s later, so each of those has to refute that. A path that fails between two neighbours raises suspicions about both. A crash has no time if all its witnesses came just before it or after it, and had no link to that member.

**Later.** A member that neither of its neighbours on the ring could reach was still noticed late. So for about ten minutes after it has refuted a suspicion, its gossip partners watch it too, with 2 s more patience.
That needs no new link, but a second cut in that time raises more suspicions. `AWatchedMember.AlsoIfNorCanTheOneWhomItWatches`

**Limits.** A crowd is still noticed late by a survivor who has no link left, but that one is no witness.

**Found by** testers with real processes.
