# A flood of visits kept some members off a new link's roll, and a chain of sightings had no bound

**How it showed.** Somebody came on a day with no chair. Then 8,200 made-up visits pushed theirs out, and `new-link` sent them to the waiting room.
Two more ways were found by reading. 60 made-up keys that fall on a member's page of the roll crowd it off. And made-up sightings could use up all the names that a node follows.

**Cause.** The visit and the sighting of somebody whom only a plain member had seen were not spared. A full page kept whoever claimed to have come first. Sightings were followed in the order of their distance from the chairs alone.

**Fix.** All three now go by [credit](bug-flood-hides-chat.md), which a flooder's keys only divide. Of those who never chaired, 65,536 names are followed: half a million would stall the node. If there are more, each author gets a part by its credit.

**Tests.** `Rolls.AFloodOfVisitsStrandsNobodyWhomNoChairSaw`, `.NorDoMadeUpVisitorsWhoAllFallOnOneMembersPage`, `Flood.OfSightingsHidesNoWord...`, `Sightings.AChainOfMadeUpOnes...`.

**Limits.** Somebody whom only the flooder has reported has no more credit than the keys that it makes up. That can be so while the other reporter has crashed and is still listed. The next in line then reports them, unless it stops first (`Flood.HidesNoNewcomer...`).

**Still open.** `known.sightings-stall`. On a busy machine, 64,000 made-up names took 61 ms of the node's thread whenever credits were reckoned, and 179 ms for any order. Sorted look-ups made the first 23 ms, and only orders that need the sightings now follow them.
A lock still took 189 ms. The names now go in a flat table with a secret hash (`fingerprint_map.h`), and a roll is ranked by credit only if a page is full. Credits take 3 to 6 ms, and a lock 6 to 8 (`Rolls.MadeUpSightingsDoNotMakeALockSlow`).
That misses the test's 1 ms, and a flooder who also fills a page still makes the chair veil every name. To end it, the sightings would have to be followed a part in each turn, which has not been tried.

**Found by** a reviewer who attacked the fix of [the new link that stranded members](bug-new-link-strands.md).
