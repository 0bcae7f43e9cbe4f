# A cut-off chair's lock put out some who had come back

**The rule** that this and the next two fixes were checked against. Whoever the orders before let pass, and was in when the order was given, stays in. Nobody else does. Where the evidence cannot tell, they stay out.

**How it showed.** In two ways.

1. The waiting room was on. A member left, the chair was cut off, and that member came back by the roll. The chair locked the door. Once the cut healed, the member was locked out. So it was if another chair had closed the door first.
2. A member's node had been killed 13 hours before. It came back beyond a cut, those who saw it left, and the chair locked the door.

**Causes.** 1. A second order inherited the first one's date in `Unheard`, so a later visit was no claim. 2. `shows_unheard_visit` counted a visit with no goodbye as going on for 18 hours, and the roll kept it for 12.

**Fix.** 1. Each order that closes the door again notes whom it takes off the roll, and listens for those alone, by its own date. 2. A visit that is too old for the roll is over. Its owner must have been sighted in the last 12 hours, and shows a sighting of its last visit.
In both, only a [sighting that is new to the chair](bug-back-in-by-a-wrong-clock.md) shows that somebody is back.

**Tests.** For those who stay in, `ClosedTwice.ButNotSomebodyWhoHasComeBackBeyondACut` and the two after it, and `UnseenMembers.AlsoIfOneCrashedTheNightBefore`. For those who stay out, the last two of `ClosedTwice`, and `SeenBefore.*`.

**Cost.** A new kind of record on the chair's disk, of about 60 bytes for each who is left off. An older program skips it as damaged.

One who left and came back between two orders was [still put out](bug-back-between-two-orders.md).

**Found by** a tester of the fixes to rolls, with real processes.
