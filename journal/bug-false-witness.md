# A member can help a dismissed chair to remove somebody (open)

**How it shows.** A chair is dismissed, and then signs a removal. A member who had been in before countersigns it, and every node obeys. A second key that the chair brought in beforehand will do.
So will an honest member who has yet to hear of the dismissal, and has been running for over 2 s with nobody to tell it.

**Why it cannot be closed.** Two things are promised: a removal that a member accepted before it heard of the dismissal stays, and a dismissed chair can add none. Let C be the chair, W a member who was in before, and V the one removed.
C and W are cut off from the rest, and the organiser dismisses C. C never comes back. W does, after any length of time.

1. In one history both are honest. During the cut, and before the dismissal, C removes V and W accepts it. Back with the others, W hears of the dismissal and shows the removal.
2. In the other both cheat. W learns of the dismissal through a second node, or by word of mouth. Only then do the two run the honest programs, with their clocks set back, through the first history. W comes back with the state that this leaves.

They need nothing for that but their own keys, since in the first history nothing from outside reached them. So whatever the protocol is, every other node gets the same bytes at the same moments in both, and must do the same in both.
The first promise has V removed, and the second has V not removed. Clocks do not help, nor does a proof of when a message was made: that can show that it is no older than some event, but only somebody else's receipt shows that it is no younger, and nobody else was in reach.
Asking for more witnesses only takes more cheats, and loses the removals that fewer accepted. To drop the removal in both lets somebody who was removed back in unnoticed, which is worse.

**What bounds it.** Only removals pass, and never of a chair. The witness cannot be the dismissed chair, or a key that came later. Dismissing the chair a second time ends all witnessing, and `admit` then undoes the removal.

**Tests.** `known.false-witness` is expected to fail. `FalseWitness.IsShutOutByASecondDismissalWhichKeepsWhatStood` shows the remedy. `.WhoStaysAwayCanSendTheVeryBytes...` plays the first history, and makes its bytes again afterwards.

**Tried against the fix.** A member who woke beside the dismissed chair, and heard of the dismissal a second later, countersigned its removal. The first 2 s after a pause or a cut now count as those after a start do (`Dismissing.NorToAMemberWhoWakes...`).
Considered and not built: to strike off each witness once it has been seen to hold the dismissal. An accomplice need only stay away until then, and the two histories above are the same again.
That would turn the marked test green, whose accomplice is present, and stop no cheat: a changed node need not even stay away, only show its old hash. It would also cost a new dismissal for each witness that is struck off.

**Found by** somebody during the round's mending. Who it was is not recorded.
