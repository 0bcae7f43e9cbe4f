# A claim that witnesses had gainsaid put members out

**Found by** the drawn closings, in virtual time: 8 of 241 seeds failed.

**How it showed.** A node had caught up by witnesses, while one member still claimed more. It then put out members whose page of an old roll was lost.

**Cause.** While any claim was unmet, nothing stood in for a missing page. That guarded a node which had given up waiting, and no node does that any more.

**Fix.** The guard is gone.

**Test.** `GainsaidClaim/DrawnClosings`.

**Cost.** A chair who overrides the wait goes by badges, as if the pages were lost.
