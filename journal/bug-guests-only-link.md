# A host whose only company had been guests could never replace the link again

**How it showed.** After a restart, `new-link` said "try again once another member has come", and in such a meeting none ever does.

**Cause.** Since [the link waits for news](bug-new-link-strands.md), any other visit in the log counted as somebody who might bring some. Guests have visits too.

**Fix.** The visits of this node's own guests do not count.

**Test.** `Completeness.AHostWhoseOnlyCompanyWasGuestsCanReplaceTheLinkAnotherDay`.

**Cost.** None.

**Limits.** A node remembers its last 1,024 hostings. A guest who came only before those counts as a member again.

**Found by** somebody during the round's mending. Who it was is not recorded.
