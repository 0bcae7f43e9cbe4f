# A chair who left last and was first in closed a vote without the others' ballots

**Found by** a tester of the core, on real processes.

**How it showed.** The chair left last with a vote open, and three members met without it and voted No. Back alone, the chair closed the vote 1 to 0, with exit 0 and nobody named as out of reach.

**Cause.** A close from an old disk was refused only if some run was silent. A node that saw all the others leave knows of none.

**Fix.** A close whose verdict is not whole is refused if the node has met nobody and the question came from its disk, or if it cannot name who is missing. A question that was asked in this run, with no member there, is closed as before, so a lone host's guests can vote.

**Test.** `AVote.NorByAChairWhoLeftLastAndIsFirstInUnlessNobodyElseKnowsOfIt`.

**Cost.** Such a chair waits for one member, or gives `--now`.
