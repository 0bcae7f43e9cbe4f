# Reception said that all was well while a member's page was frozen

**Found by** a tester of the pages.

**How it showed.** For 45 s. A frozen guest was named in 4 s.

**Cause.** A member's node counts the frames that reach it, and took a page's silence for no complaint.

**Fix.** When a page that is present has said nothing of its playing for 5 s, its node counts all frames as dropped.

**Test.** `page.overview`.

**Cost.** None.
