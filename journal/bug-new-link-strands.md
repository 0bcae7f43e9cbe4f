# A chair who was first in, and replaced the link, sent members to the waiting room

**How it showed.** Those who had first come on a day when the chair was away were not on the new link's roll.

**Cause.** The check that the node knows who has come was skipped while it was alone, and given up after 30 s.

**Fix.** `new-link` is refused until the node has caught up with another member, visits included, unless nobody else has ever been in.

**Tests.** `Rolls.ANewLinkStrandsNobodyWhoFirstCameWhileTheChairWasAway` and the one after it, in `test_meeting`.

**Cost.** A chair who is first in has to wait for another member. `door waiting-room` works meanwhile.

**Tried against the fix.** The wait [never ended](bug-organiser-alone.md) for a chair who stayed alone; `--now` ends it. [A flood](bug-flooded-roll.md) can still strand somebody.

**Found by** the review of b8965d0, in its part on the record.
