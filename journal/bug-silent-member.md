# A member who kept its link and said nothing held a node in `catching_up` for ever

**How it showed.** A chair that had started again, with only such a member there, refused every order, also the one to remove it. And a liar's claim used up the 30 s, so that a chair who then came with more orders was not waited for.

**Cause.** The limit on the wait ran only from the first answer, and once for all who came after it.

**Fix.** Silence on a link starts it too, unless the node has no founding entry or is kept out. The first claim by anybody, by somebody vouched for, and by a chair each start it afresh.

**Tests.** `Completeness.AMemberWhoKeepsItsLinkAndSaysNothing...` and the two after it; `CatchUp.ALiarDoesNotUseUpThePatienceThatAChairIsOwed`.

**Cost.** Liars of all three ranks, one after another, could hold a node up for 2 minutes where it was 30 s.

These limits now hold only for claims that [no chair has signed for](bug-outwaited.md).

**Found by** a reviewer who attacked the fix of [serving before catching up](bug-served-before-catching-up.md).
