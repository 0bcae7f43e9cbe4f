# A removal is lost at its chair's dismissal, if only members whom the organiser has never heard of hold it (open)

**How it shows.** While the organiser and the regulars are away, a deputy meets two newcomers and removes somebody. Next day the organiser dismisses the deputy before any of the three is back. The removal is dropped, and nobody is told.

**Cause.** A dismissal names as witnesses only those whom the organiser's node knows to have been in.

**Why it cannot be closed.** A dismissed chair must be able to add no removal. But it can make two keys after its dismissal, set its clocks back, and play that very day by itself. The other nodes then get the same bytes as from the honest three, and must do the same with them. [The false witness](bug-false-witness.md) has the argument in full.
To name witnesses later, by sightings from before the dismissal, fails for the same reason: only the deputy has sighted them.

**What could be done.** The chairs could be shown such a removal, and decide. That is not built.

**Test.** `known.unknown-witness` is expected to fail.

**Found by** a tester of the core.
