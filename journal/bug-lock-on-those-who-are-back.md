# A cut-off chair's lock puts out some who have come back (open)

**How it shows.** In two ways. Each ends when a chair admits that member.

1. The waiting room is on. A member leaves, the chair is cut off, and that member comes back by the roll. The chair locks the door. Once the cut heals, the member is locked out. [The fix for leavers](bug-left-between-locks.md) widened this; letting leavers in was worse.
2. A member's node was killed 13 hours ago. It comes back beyond a cut, those who saw it leave, and the chair locks the door.

**Causes.** 1. A second order inherits the first one's date in `Unheard`, so a later visit is no claim. 2. `shows_unheard_visit` counts a visit with no goodbye as recent for 18 hours, and the roll keeps it for 12.

**Left to try.** 1. For those on the roll that is replaced, go by the second order's date. 2. Take a visit that is too old for the roll as over.

**Tests.** `known.lock-on-one-who-is-back` and `known.lock-after-a-crash` are expected to fail.

**Found by** a tester of the fixes to rolls, with real processes.
