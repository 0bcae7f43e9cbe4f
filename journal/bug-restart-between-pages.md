# A witness that restarted between two pages of a dismissal forgot the removal that it had obeyed

**How it showed.** A deputy removed somebody beyond a cut, as it was dismissed. One other member obeyed. Every node was killed a second after the cut had healed, and the removal was lost.

**Cause.** That member had saved the page that makes the removal void, and still lacked the one that names it as a witness, so it could not publish its countersignature yet. After a restart it took for obeyed only the removals that counted.

**Fix.** It countersigns at once, for its own disk alone, and writes that ahead of the page. After a restart that record shows what it had obeyed. Nothing more is sent, and the file has no new kind of record.

**Not chosen.** To take every void removal of a half-dismissed chair for obeyed would let that chair add removals. To publish the countersignature early could keep out one that counts, since all have one id.

**Test.** `PagesApart.*`, and `BetweenPages/Drawn.*`, which is seed 920760 of the drawn meetings.

**Found by** the drawn test of the record, on a fresh seed.
