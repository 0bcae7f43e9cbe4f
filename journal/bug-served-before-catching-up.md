# A node served others before it had heard who was removed

**How it showed.** 600 were vouched for and 20 removed. Of twelve newcomers at 3 Mbit/s, nine to twelve said `admitted` with as few as 2 of the removals,
and a removed member played their frames. Newcomers behind a thin host were `admitted` with no orders at all. A node with an old disk answered `published` to a muted
member's frames, and passed chat on to somebody who had been removed. So did the side of a partition that had not heard, when it healed.

**Cause.** The wait ended after 5 s without a new order, whoever disagreed, and the orders were starved by the newcomers' own asking. Newcomers believed each other
while their door had yet to answer. Only media waited, and only after a start: not after a pause or a cut.

**Fix.** docs/protocol.md has the rule, under "Catching up".
- A member who has more holds the node up, also when its link goes down. So does a linked one that has yet to answer, if there are no witnesses.
- A hash does not say who lacks what, so a summary now carries counts, and a node works out from a comparison whether the other has anything that it would take (`Difference`).
- The wait begins again after a pause or a cut. Only the answer to a new question ends it, since old summaries lie in the socket.
- Frames, and chat through the local API, are refused meanwhile. Chat and visits go only to a member that has been seen to have the same orders, and a node that is not in takes none.
- A node that finds nobody serves its guests. Before, a host that had started again forwarded them nothing until another member came.

A liar cannot be told from an honest member whose orders never arrive, so some limit is needed. A claim that brings no order for 30 s is given up (2 s against witnesses),
but never if the node has no founding entry or two vouched members make it. Keys that nobody has vouched for cost nothing, so any number of those count as one.

**Tests.** `sim.Of/CatchingUp.*` and `meeting.CatchUp.*`.

**Cost.** Summaries and ranges have new fields, so all members need this version. After a pause or a cut a node is silent for one more round trip, or for up to 2 s if it
finds no witnesses. A liar can add 2 s to that, and 30 s if it is vouched for or there are no witnesses. A newcomer to 600 vouched names and 20 removals waits, in the
simulator, with three informed members and 1% loss (two seeds):

| newcomers | everybody's uplink | has the removals | is admitted |
| --- | --- | --- | --- |
| 1 | 20 Mbit/s | 0.1 s | 0.5 to 0.6 s |
| 1 | 3 Mbit/s | 0.1 s | 2.7 to 3.4 s |
| 12 at once, the last of them | 3 Mbit/s | 1.6 to 1.7 s | 27 to 28 s |

The crowd's wait is what 4% of three such uplinks needs for twelve copies of the certificates. With real processes, twelve newcomers half a second apart all had the removals
7 s after the first had started, where it was 53 to 75 s.

**Tried, and failed.** With the door sent first and nothing else changed, a member with an old disk took itself and its peers to be outside until their certificates came, and
stopped fetching. The certificates of the two who talk now go with the door.

**Tried against the fix.** A long stay in the waiting room did not end the wait. [A silent member](bug-silent-member.md) held a node up for ever.
In [drawn meetings](drawn-meetings.md), with old and empty disks, pauses and cuts, no node served somebody whom it could have known to be shut out.

**Found by** the review of b8965d0, in its part on the record, and by the outside check of the promises.
