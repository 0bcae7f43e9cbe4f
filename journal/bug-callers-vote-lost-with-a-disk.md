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
