# A member could put out any guest by claiming its run

**How it showed.** A member made up a guest with a real one's run and a lower key, or a node with that run. The real guest vanished from every list, certificate or not.

**Cause.** Of two guests with one run the lower key won, and a node always beat a guest.

**Fix.** At each node a run stays with whoever was first heard to have it, as was already so between two nodes. A node that is still fetching the directory cannot tell who was first,
and lets nodes win until its directory has once matched a partner's. One that joins later may also hear of two guests at once. So when a guest's run is contested and somebody joins,
its host sends it on, and it comes back under a new run, which the newcomer hears of before any copy.

**Tests.** `ClaimedRuns.AMadeUpGuestPutsOutNoRealOne`, `NorDoesAMadeUpNode` and `AGuestMovesToAnotherRunForANodeThatCameTooLateToKnowWhoseItWas`.

**Cost.** A guest under attack may have to move, at most once in 10 s, and a newcomer may not see it until then. No format changed.

**Considered.** Deriving the run from a key would need no order of arrival, but 31 bits can be searched.

**Attacked.** The reproducer passes. Three ways round the fix were shown, and are mended (`ClaimedRuns`).
A guest did not move if the claim came with the newcomer that it misled, or if the claim was a made-up node's: now it does. A node that had listed such a made-up node never matched a partner's directory, and so never protected any guest:
it now begins after eight comparisons at the latest. Moving for every newcomer made the reproducer fail again, as the liar is one, so whoever makes the claim does not count.
A claim that is heard first is [still believed](bug-run-claimed-first.md).

Two of those tests passed only by the order of their nodes' runs. A host heard of a made-up node only if it was a partner of the newcomer that had listed it: now whoever refuses such a claim passes it on, once.
And when the last member to have come before a guest had left, all the others counted as newcomers: now the host remembers who was there.

**Found by** the review of b8965d0, in its part on security.
