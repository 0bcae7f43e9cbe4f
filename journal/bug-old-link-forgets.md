# A new link sent people who had long been away to the waiting room

**How it showed.** In virtual time, somebody came to one call, and two others met a thousand times more. After `new-link`, the old link led the first to the waiting room, though it is to work for all who have been in.

**Cause.** A roll holds only those who are in a sighting, and the log keeps 1,024 by one author. A chair writes one for every 2.5 s in which somebody arrives, so a large daily call uses them up in a week or two.

**Fix.** Before an author's oldest sightings go, it lists again those who are in no later one. The renewal has the latest of their dates, and is only for sightings over a day old, so it opens no lock.

**Test.** `AnOldLink.StillWorksForSomebodyWhoWasLastInOverAThousandCallsAgo`.

**Cost.** Nothing until an author has 960 sightings. Then one more entry for each 60 people who have stayed away, each time that its share turns over. No format changed.

**Not taken.** Going by a chair's acquaintances, which last longer: they take any host's word for a guest, so a removed member's made-up keys would pass.

**Limits.** What has already gone is not brought back. Nor is a sighting renewed whose author writes 1,024 more within a day, or stays away while others fill all 8,192 places. And the roll still needs a visit in the log. `known.old-link-forgets` shows the case of one day.

**Found by** a reading of the log's limits.
