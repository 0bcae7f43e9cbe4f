# Somebody who had left beyond a cut stayed on the roll of a lock (partly open)

**How it showed.** A member said goodbye beyond a cut, and the chair then locked the door. After the cut had healed, that member could come back in.

**Cause.** The chair took them for crashed. It added those of whom it heard late, but struck off none whose goodbye it heard late.

**Fix.** It does now, if the goodbye is dated before the order, also by what it has read of that clock, and neither a visit nor a sighting says that they were back. They then count as left off, so word of a return that comes later still puts them on again.
Those who were linked to the chair, or were on the roll though it knew of their goodbye, were in at the order, and are never struck off.

**Tests.** `GoneUnseen.*`, of which the last four guard the other side.

**Cost.** Somebody beyond the cut who leaves after the order, by a slow clock that the chair cannot read, has to be admitted to come back.

**Limits.** A leaver can come in until 5 to 10 s after the chair has the goodbye, and for as long as that chair's node is away. So can one who was back within 5 s of the order, or whose goodbye or sighting a fast clock dated.

**Still open.** Only the latest order is checked. One who left before a first order, and was back before a second, stays in (`known.leaver-between-locks`). Left to try: check each order of the row, and keep the later ones from putting that member back.

**Found by** a tester of the fixes to rolls, with real processes.
