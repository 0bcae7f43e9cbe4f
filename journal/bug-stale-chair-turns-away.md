# A chair that was itself catching up made a member believe that it still had to wait

**How it showed.** Somebody was admitted while off, and started together with a deputy who had missed that too. The deputy answered first. Until another member did, the node said `waiting`, printed an empty chat with exit 0, and gave out a replaced link.

**Cause.** [The earlier fix](bug-stale-shut-out.md) took one chair's word as final, and a node turned others away whether or not it had caught up.

**Fix.** One that has not caught up sends *doubted* instead. The two still exchange their grounds, which is how the stale one learns better, but nothing is settled by it.

**Test.** `Absence.NorIfAChairWhoHasMissedThatTooAnswersFirst`.

**What failed.** At first a host who had come back and found nobody also only doubted, so those who waited were not told for 30 s. A tester of the fix found that. Once it has searched, it now goes by its disk, as it does in all else. `Absence.AlsoIfTheHostHasComeBackAndIsAlone`.

**Cost.** A new kind of letter, which earlier programs drop.

**Found by** a tester of the operator's tools, with real processes.
