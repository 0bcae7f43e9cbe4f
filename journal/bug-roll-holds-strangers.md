# A key that had never been in passed a new link and the lock

**How it showed.** Somebody who only ever sat in the waiting room came in by a link that had been replaced. And a member signed one visit, dated years ahead, with a second key: that key passed `remove`, `new-link` and `door locked` together.

**Cause.** A roll held the author of every visit, and of every ticket of the last link. Both are only the author's own word.

**Fix.** Nodes write down whom they see in the meeting: the chairs, and enough others to make two. A guest is seen only by its host. A roll holds those who are present, and those who were seen by a chain of members that starts at a chair,
or at somebody who is vouched for or present. Removing a member voids its word. A lock also needs the sighting to be of the last 18 hours. The chair's own sight alone would not do: it strands all who came on a day when the chair was away.

**Tests.** `Rolls.*` in `test_meeting`.

**Cost.** A new kind of entry among the visits, which older nodes cannot read: 16 bytes for each member, twice, in every three hours of meeting. Somebody who stayed under five seconds may have been seen by nobody who reports, and then waits to be admitted.
An older log has no sightings, so a chair's node takes its visits on trust, once.

**Tried against the fix.** A key that was planted in time for one link passed every later one, since a roll takes over the last. It is now left out once the word for it no longer counts (`Rolls.NorIfItWasPlantedInTimeForAnEarlierLink`). A member can still bring in a real second key, and be seen with it. See also [floods](bug-flooded-roll.md).

**Found by** the review of b8965d0, in its part on security.
