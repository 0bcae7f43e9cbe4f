# A member can help a dismissed chair to remove somebody (open)

**How it shows.** A chair is dismissed, and then signs a removal. A member who had been in before countersigns it, and every node obeys. A second key that the chair brought in beforehand will do.
So will an honest member who has yet to hear of the dismissal, and has been running for over 2 s with nobody to tell it.

**Why it cannot be closed.** Take two histories. In one, the chair removes somebody during a cut, and one member accepts that before it hears of the dismissal. In the other, the two sign the same bytes afterwards.
Every other node gets the same messages in both. The removal has to stay in the first, so it stays in the second. The other choice, to drop it in both, lets somebody who was removed back in unnoticed, which is worse.

**What bounds it.** Only removals pass, and never of a chair. The witness cannot be the dismissed chair, or a key that came later. Dismissing the chair a second time ends all witnessing, and `admit` then undoes the removal.

**Tests.** `known.false-witness` is expected to fail. `FalseWitness.IsShutOutByASecondDismissalWhichKeepsWhatStood` shows the remedy.

**Tried against the fix.** A member who woke beside the dismissed chair, and heard of the dismissal a second later, countersigned its removal. The first 2 s after a pause or a cut now count as those after a start do (`Dismissing.NorToAMemberWhoWakes...`).
Considered and not built: to strike off each witness once it has been seen to hold the dismissal. An accomplice need only stay away until then, and the two histories above are the same again.
