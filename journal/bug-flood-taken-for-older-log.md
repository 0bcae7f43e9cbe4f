# A chair that had saved only a flood of visits vouched for all of it

**How it showed.** On some seeds of `DrawnWithAFlood` (820017, 820020, 822019, 830505) nodes did not catch up within 90 s, and lacked real visits.

**Cause.** A log with visits and no sightings was taken for one of an older program, whose visitors a chair lists as seen. A chair that had lost its disk, and was stopped while it fetched, has such a log too.
It signed 137 sightings for 8,192 made-up keys. That gave them full credit and a place on every roll, so they could pass a lock, and those sightings and rolls took minutes to spread.

**Fix.** Every write that has a visit begins with a mark. Only visits before the first mark are those of an older program.

**Tests.** `Rolls.AChairThatHasSavedOnlyMadeUpVisits...`. `.ThoseWhoseVisitsAreInAnOlderLog...` holds as before.

**Cost.** A new kind of record on the disk, of 12 bytes, which older programs skip as damaged.

**Found by** a seeded test, `DrawnWithAFlood`.
