# A caller's vote was lost with the node's folder, and they were not told

**Found by** a tester of the clients, with a real exchange and telephone.

**How it showed.** The bridge's node was cut off, took a vote with few copies, and came back with an empty folder. The caller was still on the line, and the vote still open.

**Cause.** The bridge forgot a vote once the node had taken it.

**Fix.** It keeps it, and casts it again when the node shows that question open without it. The caller hears the outcome again.

**Test.** `ACaller.HasTheirVoteCastAgain...`.

**Cost.** A restart of the node can use one of the caller's changes. One who has hung up, or whose vote was closed meanwhile, was told only that few had saved it.
