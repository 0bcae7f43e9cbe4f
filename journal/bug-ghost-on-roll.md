# Somebody who was absent, or had only ever waited, got on a roll

**How it showed.** A laptop woke with the announcement of somebody who had waited at the door an hour before. The door was open by then, so they were listed as in, and a lock put them on its roll.

**Cause.** A roll took all who were listed, and a node wrote a sighting of anybody who stayed listed for 2.5 s.

**Fix.** A sighting needs a link, or a visit of that run. A member who has neither, or only an old visit, is in doubt (`ghosts.cpp`). It is left off if the chair has had the same visits as another member 3 s after listing it.
Before that it looks just like an honest newcomer, and in a rush the visits lag, so it is put on. Either way the chair's node watches, and signs the page again if the guess proves wrong.

**Tests.** `AGhost.OfSomebodyWhoOnlyEverWaitedIsOnNoRoll`, `.IsNotWhatANewcomerIsTakenForOnceItsVisitHasCome`, `AFreshGhost.IsStruckOffOnceItHasGone`.

**Cost.** A newcomer with no link to the chair, who has been catching up for over 3 s when the door closes, has not been in and is not on the roll.

**A chair whose node stopped** forgot whom it had doubted, and the ghost stayed on the roll for good. Its doubts now go on its disk ahead of the roll. The next run takes them up once it has company and all the visits, also on a later day.
Tests: `AFreshGhost.IsStruckOffThoughTheChairsNodeIsRestarted`, `.AndSoItIsOnALaterDay`, and against striking off a real newcomer, `AGhost.IsNotWhatARestartedChair...`. It costs a new kind of record on the disk, which an older program skips as damaged.

**Limits.** A ghost that was put on stays until the mesh gives it up, or until the chair's node is back (`known.ghost-outlasts-chair`). Only a chair can change a roll. Members who struck off whom they had not seen would each end with another roll. A dismissal's list of witnesses is not corrected.

**What failed.** Leaving off all who are in doubt makes `known.ghost-outlasts-chair` pass, but puts out a real newcomer whose visit is on its way (`AGhost.IsNotWhatARestartedChair...` fails). That is far more common, and in a rush it would hit many.
No roll of keys can be right for both. In its first seconds a newcomer with no link to the chair has sent it just what a ghost has, so the chair signs the same page. If it then stops, nobody else may sign another.

**Tried, and kept.** A node that wakes [tells nobody](bug-sleeper-spreads-ghosts.md) of members whom it has not heard of since. That leaves the ghosts of a changed node, of a pause of under 30 s, and of a chair who locks in its own first seconds awake, before it has had the visits.

**Tried, and dropped.** A page named one who is in doubt by key and run, and that name passed while the run was listed or had a visit. `known.ghost-outlasts-chair` then passed.
But a real newcomer who restarted before its visit was written was put out (`AGhost.IsNotWhatANewcomerIsTakenForWhoRestartsAtOnce`). Admission came to depend on whom each node lists, and no longer on the log alone, and an older program cannot read such a name.
Nor does it stop a changed node that means to bring somebody in, as that can pass on a visit of the old run.

**Found by** somebody during the round's mending. Who it was is not recorded.
