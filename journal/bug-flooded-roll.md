# A flood of visits keeps some members off a new link's roll (open), and a chain of sightings had no bound

**How it shows.** Somebody came on a day with no chair. Then 8,200 made-up visits pushed theirs out, and `new-link` sent them to the waiting room. `known.flooded-roll` is expected to fail.
Those whom a chair has vouched for, or has seen for two minutes, are [spared](bug-flood-jams-store.md).

**Why it is open.** No fix was built. Both that were thought of go by a plain member's word, which the flooder has too. To spare those whom it has seen would let it fill the room that is kept for real members.
To list them without a visit would let it plant keys that no chair can see in the attendance.

**Mended.** Made-up keys that had seen each other could list half a million names, which every node followed on its own thread. Of those who never chaired, only the 65,536 names nearest to the chairs are now followed.
The test is `Sightings.AChainOfMadeUpOnes...`.
