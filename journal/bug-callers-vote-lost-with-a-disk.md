# A caller's vote was lost with the node's folder, and they were not told

**Found by** a tester of the clients, with a real exchange and telephone.

**How it showed.** The bridge's node was cut off, took a vote with few copies, and came back with an empty folder. The caller was still on the line, and the vote still open.

**Cause.** The bridge forgot a vote once the node had taken it.

**Fix.** It keeps it, and casts it again when the node shows that question open without it. The caller hears the outcome again.

**Test.** `ACaller.HasTheirVoteCastAgain...`.

**Cost.** A restart of the node can use one of the caller's changes. One who has hung up, or whose vote was closed meanwhile, was told only that few had saved it.

## If the caller had hung up, or the vote was closed

**Cause.** The vote was kept by the call, and only for the latest question. A node took a ballot only from a caller who was in.

**Fix.** `KeptVotes` holds each caller's last choice on each question for 12 hours, and hands it to every node that comes back, by the action `kept_vote`. That casts it unless the node has it, and begins no visit.
A close is final. So if the node has fetched the ballots and lacks that one, the bridge logs it, and tells a caller who is still on the line.

**Not chosen.** Bringing the caller in again for a moment would put a false visit in the attendance. Warning of every vote that was closed during a break would alarm those whose node has lost nothing.

**Tests.** `CallersVotes.*`, `PeopleOfAClient.HaveAKeptVoteTakenOnceAndWithNoVisit`, and `bugs.callers-vote-after-hanging-up` on real processes.

**Cost.** A ballot that is handed in again takes its name from the attendance. It needs the caller's standing, so it waits behind a door that has been closed since they left. If the bridge dies together with the only disk, nobody has the vote; the caller has heard that few had saved it.

## That fix cast a vote which it had said had failed

**Found by** a tester of the fix, 2 times of 2. A node hung as a caller voted, and was killed. The caller heard that the vote may not have been counted, called again and voted, and both ballots counted.

**Cause.** A vote was kept from when it was sent, and went to the next node though the dialogue had given it up.

**Fix.** The bridge forgets a vote that it gives up, unless that caller has been told of a taken one on the same question. Then they have a ballot anyway, and their last choice is the one to keep.

**Tests.** `CallersVotes.ButNotOneThatWasSaidToHaveFailed`, `.UnlessItChanges...`.

**Limit.** A ballot that the node had passed on before it hung stays, which is why the voice says "may". So does that of a caller who hangs up before any word.

**Later.** A tester of the fix restored a backup that held the same choice, while others held a later one. A node now casts the vote afresh unless it has fetched the others' ballots, which can use one of the caller's changes. `PeopleOfAClient.HaveAKeptVoteCountedThoughABackup*`
