# A member who came back for a moment could lose its first visit, or that visit's end

**How it showed.** A member who had been removed was admitted, and removed again within half a second. The others then showed its first visit with no time of leaving.
The judge of the [drawn meetings](drawn-meetings.md) had called that visit lost, on seed 9400200 at a615295. Reading the code showed the worse case, in which the whole row goes.

**Cause.** A member who is back writes three entries: a copy of the old visit, its end, and the new visit, which replaces the old one. They spread one by one, and nothing is taken from it once it is shut out again.
The copy alone hid the witnesses' word for the old visit. The new visit alone erased the old one.

**Fix.** The copy and the new visit each name the two dates of the visit that has ended. The attendance takes from there what it otherwise lacks.

**Tests.** `AHalfToldReturn.*`. The drawn meetings now follow every visit by its time of arrival, and not only the first of each run.

**Cost.** A change of format: 12 more bytes in those visits. Older programs cannot read them, so all members must upgrade together. Old logs mean what they meant.

**Limits.** Since a short removal keeps one row, the drawn meetings seldom get here. A visit names only the one before it. A guest's visits name none: it hands its entries to its host in order, and the host spreads them.

**Found by** the drawn meetings, and a second reader of their judge.
