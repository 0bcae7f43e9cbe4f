# A corrected roll could beat a later order, or leave a newcomer out, and a lock's last pages left the chair late

**How it showed.** All four were found by tests that were written against the [corrections](bug-ghost-on-roll.md), and by locking the door during a rush of 70.

1. A deputy opened the door with the stamp just after a lock's. The first chair, cut off, corrected its page twice, and the lock won.
2. A lock by a wrong clock lost its dating when its page was corrected, and so beat a later order from across a cut.
3. A page that was full had no room for the newcomer who had been taken for a ghost.
4. All who came through the chair's door were its partners, and each was pushed the first page before any got the second. On a thin line no other member had that after 15 s.

**Fix.** An order is stamped 32 after another chair's roll, and a page is corrected at most 31 times. A correction takes over the dating. A roll is laid out with room for those in doubt. Each partner is pushed another page first.

**Tests.** `ACorrectedRoll.*`, `AGhost.LeavesRoomOnAFullPage...`, `Flood.OfNewcomersKeepsNoPageOfALockAtTheChair`. The drawn meeting's judge now knows a link by its ticket, since a correction changes its id.

**Cost.** After its nth correction a page waits for (2n - 1) × 0.2 s.

**Found by** tests that were written against the fix of [the ghost on the roll](bug-ghost-on-roll.md).
