# A leaver's seal can reach nobody

**Found by** the tester who last checked the promises, on real nodes.

**How it showed.** Members left with exit 0 beside a node that was busy with a long history. For the rest of the call answers exited 3 and named them, though every row was there. A break of 0.5 s as one of two leaves does the same. The probe `long-history` breaks on it in 5 runs of 5 on a loaded machine, and holds at 561f9996, which had no seals.

**Cause.** If the others are known to have all else, a leaver waits only 600 ms for an answer, and a seal that has not arrived does not fail `leave`.

**Tried.** Waiting 3 s while a linked member may stay. That broke `Leaving.IsNotHeldUpByOrdersThatHaveSpreadOrByAnEmptyMeeting`, which asks for one second among members who do not answer, and a break of 1.5 s still left a run unsealed. It was taken out.
Not tried: waiting longer only for a member who has been heard since the leaving began.

**Open.** Nothing is lost, and nothing passes for whole. The seal arrives when that member is next there. `known.seal-left-behind`
