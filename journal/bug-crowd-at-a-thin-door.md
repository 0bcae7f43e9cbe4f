# A crowd that joined through thin doors saw nothing for 20 s

**How it showed.** A hundred joined within a second through two doors of 1.5 Mbit/s, and no frame was played for over 20 s.

**Cause.** Each newcomer's load probe made its door send 120 echoes, each in a pressing datagram of its own. Pressing letters always went before gossip, so newcomers heard of nobody but the doors,
and probed those again. The door also left part of its cap unused: the pacer took itself to be idle whenever only the mesh was waiting, and so never made up for waking late.

**Fix.** Behind a backlog of pressing letters gossip gets every other datagram's worth, and echoes share datagrams as gossip. The pacer rests only when the mesh has nothing either.

**Still open.** In one run of `nasty/rush` in seven, the last of the hundred has the list of members 4 s after it starts, and its first frame after 6 s, where promise 3 allows 3.
With real nodes, a few of 29 who join through a host of 1.5 Mbit/s begin up to a second late.

**Tests.** `known.nasty/rush`, which is red if a pair plays under 90%, `call.nasty/rush-200` and `mesh.Outbox.GossipWaitsForABurstOfPressingLettersButNotForAStandingQueue`.

**Cost.** Behind such a backlog, pressing letters wait up to twice as long.

**Tried, and dropped.** Sending every echo as gossip, backlog or not, left the newcomer of `mesh.Meeting.ANewcomerKnowsTheSourcesAndItsNeighboursWithinASecond` a neighbour short.

**Tried against the fix.** The outbox test fails without it. The outbox was read, and nothing was found. No new scenario was played against it.
