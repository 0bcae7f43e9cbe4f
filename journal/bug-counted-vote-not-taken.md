# A guest read that its vote was not taken, though it counted

**Found by** an earlier round of testing, which listed it as a known issue and did not record whose find it was. The guest's host was cut off, and then died.

**Cause.** The next host had the close, and not yet the batch with that ballot. The page took the lack of a ballot there for a refusal.

**Fix.** While a close names ballots that are not at its host, the page says that it is not known yet.

**Test.** `page.own_vote`.

**Cost.** None.
