# Somebody whose visit the chair had missed came back through its lock

**How it showed.** Two people came and left while the organiser was away. The organiser locked the door. They came back and met each other, and then the organiser, who added them to the roll. They read the chat. Every clock was right.

**Cause.** [The fix for fast clocks](bug-lock-on-fast-clocks.md) let two witnesses, or a date that had yet to come, stand in for a visit that was dated after the order. Only the last goodbye kept the sightings of an earlier visit from counting, and the chair lacked it.

**Fix.** That part is undone for a door. Such a visit counts only if the chair has read its author's clock, the corrected date is before the order, and a sighting is of that very arrival. A link's roll takes leavers anyway, and is as it was.

**Not taken.** Having an outsider show its goodbye, or name it in its next visit. One with an old disk or an older program would still get in.

**Tests.** `VisitedUnseen.*`.

**Cost.** Somebody who came beyond a cut, by a clock that dates it after the order, is out again if the chair cannot read that clock: they have crashed or are a guest, or the chair has restarted. A chair has to admit them. `known.lock-on-an-unread-clock` shows that.

**Limits.** As before that fix, a chair that lacks the goodbye takes a slow clock's word, or a changed node's, that the second visit began before the order.

**Found by** a tester of the fixes to rolls, with real processes.
