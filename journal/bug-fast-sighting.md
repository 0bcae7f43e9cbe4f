# One old sighting by a fast clock locked out somebody who was back

**How it showed.** A deputy whose clock was ahead saw a member come. That member left, and came back beyond a cut. The chair locked the door. Once the cut healed, the member was out.

**Cause.** Only [a sighting later than any that the chair had held](bug-back-in-by-a-wrong-clock.md) showed that somebody was back. The fast clock's was later than the new ones.

**Fix.** It takes two clocks to set that bar for all witnesses, of which one may be that of the goodbye. A later sighting, or one that is dated in the future, sets it only for its own author.

**Tests.** `UnseenMembers.AlsoIfOneWhoIsBackWasOnceSightedByAFastClock`, and for the other side `SeenBefore.NorByASlowClockAndASightingThatAFastOneDated`.

**Cost.** The record of who was left off is 32 bytes longer, and there are up to five for each. No release had that record.

**Limits.** Two fast clocks can still set the bar too late if their dates have passed by the time of the order, and five in any case.

**Found by** a tester of the fixes to rolls, with real processes.
