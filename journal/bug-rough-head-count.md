# A head count that was a seventh too high looked exact

**Found by** [the trial of a rush](state-of-thousands.md#the-head-count).

**How it showed.** 1,931 for 1,700, for some seconds.

**Cause.** Hosts' counts spread ahead of the names, and a guest who has moved is in two of them.

**Fix.** While the count is ahead of the names, the state has `head_count_rough`, and the page says *about*. The figure itself is as it was.

**Test.** `APageOfALargeMeeting.IsToldThatTheCountIsRough*`.

**Cost.** None.
