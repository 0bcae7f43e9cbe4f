# A limit on `switch_s` was met by a run in which nobody switched

**How it showed.** By reading. docs/promises.md says that a figure with no value misses its expectation, but for a few that it lists. The judge also excused `switch_s`.

**Cause.** It was added to the excused figures when thumbnails were built.

**Fix.** It is no longer excused. **Test:** `judge.Figures.ALimitOnSwitchingIsMissedWhereNobodySwitched`. It cost nothing.

**Found by** the review of b8965d0, in its part on the tests and the journal.
