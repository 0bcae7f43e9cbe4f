# A stranger passed a link once its roll was let go

**Found by** a developer, by reading. A tester of the record then showed it on real processes.

**How it showed.** Somebody passed the first link by one member's late badge. A chair who had missed that member's removal gave a fourth link, and the stranger was in for good.

**Cause.** A later roll said that a key was in, but not on what terms. Those went with the first roll.
Reading showed a second way, which took only one more link. A key that passed one link by a late badge, and the one before by its ticket, was marked as free of all earlier links.

**Fix.** A row comes with its provisos: each late badge on the way from that key to the roll. A row that stands in, or frees its key, counts only while none is withdrawn and no issuer is removed.
A roll also marks those whom earlier closings shut out. So to be left off by a chair who had not heard of a key no longer counts against it.

**Tests.** `ManyClosings.ALateBadgeEndsWithItsIssuerHoweverManyHaveFollowed`, `.OrWhenItIsWithdrawn` and `ManyLinks.TheTicketOfAnEarlierOne...`. All fail without the fix.

**Cost.** About 48 bytes for each proviso, on every later roll, and one byte a page. Stored pages have no provisos, and are read as before.

**What failed.** One of 1,000 drawn meetings, 42000272, still kept such a key in. A search that ended at its limit of 24 closings took the rest for cleared. It now goes by the later rolls' provisos.

**Not built.** To keep every roll would have each newcomer fetch them all.
