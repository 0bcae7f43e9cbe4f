# A vote that was left open put every other in doubt

**Found by** a tester of [the fix for two who both missed a call](bug-both-missed-a-call.md), which caused it.

**How it showed.** Yesterday's vote was still open, and only half had come back. The close of today's vote then named the absent as out of reach, for good, and after a restart of the chair's node it needed `--now`. `vote --question` and `chair ballots` exited 3 for it.

**Cause.** There was one verdict for all votes.

**Fix.** `Meeting::verdict` takes the vote that is asked about. A close, `chair ballots` and `vote --question` give it, the last by a new field `question` of the action `votes`. Plain `vote` prints the open vote's count too, which may indeed lack ballots. So it still exits 3, and now says which vote is the reason.

**The same mistake the other way round.** An open vote awaited only the silent nodes of the call in which it was asked. One that was cut off on its second day, took a ballot and never came back was left out on the third, with exit 0 and a close that did not name it. An open vote now awaits all that fell silent since it was asked.

**Tests.** `AMissedCall.NorForTodaysVote*`, `AnEarlierCall.IsNotAwaitedAtTodaysClose*` and `.MayHoldBallots*` failed without the fix. `TheRecord.OfOneVote*` plays it on real nodes.

**Cost.** After a crash, a vote that stays open exits 3 until it is closed, or that node is back or removed.
