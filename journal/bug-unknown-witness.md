# A removal is lost at its chair's dismissal, if only members whom the organiser has never heard of hold it (open)

**How it shows.** While the organiser and the regulars are away, a deputy meets two newcomers and removes somebody. Next day the organiser dismisses the deputy before any of the three is back. The removal is dropped. At first nobody was told.

**Cause.** A dismissal names as witnesses only those whom the organiser's node knows to have been in.

**Why it cannot be closed.** A dismissed chair must be able to add no removal. But it can make two keys after its dismissal, set its clocks back, and play that very day by itself. The other nodes then get the same bytes as from the honest three, and must do the same with them. [The false witness](bug-false-witness.md) has the argument in full.
To name witnesses later, by sightings from before the dismissal, fails for the same reason: only the deputy has sighted them.

**What was done.** A member whose countersignature does not count says so, in a new kind of signal. The chairs are shown that, on the page and by `tidemesh chair`, until one of them removes or admits that person.
It is only that member's word, so it shuts nobody out and names its author.

**Test.** `known.unknown-witness` is expected to fail. `Doors.TheChairsAreShownSuchARemovalUntilOneOfThemDecides` passes.

**Found by** a tester of the core.
