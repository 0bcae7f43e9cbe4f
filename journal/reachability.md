# Getting through NATs

**Decision:** every member names three near, open **anchors** and keeps links to them. A knock sent to an anchor, with no link and no state, is passed on and
answered directly. A node calls itself open only on evidence.

## The problem
In the daily call 85% of members are behind cones and 5% behind symmetric NATs. Routing needs a link to almost any member within a few hundred milliseconds, and needs to know
beforehand which links cannot be. A node is not told its NAT, and comparing its own address with the one that others see proves nothing: a cloud host is open behind
a translated address, and an IPv6 host is firewalled behind its own.

## Punching
Asking a common neighbour over a link, as most systems do, first needs a link to one: two more round trips and a handshake. Since a knock is authenticated and costs
nothing to handle, any anchor can pass one on for a member that it has never heard of. Without loss, every possible pair of NATs links in under three round trips,
both ends up and measured (`tests/mesh/link_test.cpp`). The reversed connection to a symmetric NAT needed no code of its own.

Where no open member is left, anchors are behind NATs too. Passing a knock through one random neighbour then left 8 of 20 links between regions unopened after 4 s. Letting it
wander for up to 8 hops, towards members that share its target's anchors, opened all 20.

## Telling open from cone
A node asks three members that it has never sent to for an answer, by way of their anchors only. If one gets in, it is open. Taking a cone for open is the
costly mistake, because symmetric members then depend on somebody they cannot reach. It happened in three ways, none of which I foresaw in full:

| how | what was seen | now |
| --- | --- | --- |
| A restart finds its NAT still open to all that the earlier run knew. | every restart in the test | The door first tells a newcomer of earlier runs at its address, and it keeps their verdict for 35 s. |
| A path check to a neighbour that had moved was not counted as having sent there. | 7 cones in 10 s of `nasty/moves.toml`; a freeze of 2.9 s | Everything sent counts. |
| A member on the same LAN knocks without crossing the NAT. | by reading the code | Private senders, and those with this node's own public address, prove nothing. |

## Moving
A member that moves learns so from the first open peer's path check, and announces it as pressing news. Its peers then check the new address, which opens their NATs to it. In
`nasty/moves.toml` the announcement left 18 to 106 ms after the move.

That fails when a member's gossip partners are among those who moved, since the news is then sent to nobody who can pass it in. Its links lapsed and were dialled afresh, and
the longest freeze on three seeds was 1,976, 773 and 457 ms. A node whose questions go unanswered now asks whoever spoke last for news of that peer: 483, 416 and 411 ms.

It also fails for a cone that moves together with all its neighbours: nobody that it has a link to can be heard. It used to wait for every link to lapse, and then tried only
the doors. Now, as soon as a question is overdue and nothing at all has come since, it knocks at open members elsewhere. With 38 of 42 members moving and the doors dead, on eight casts, the longest freeze
was 3.9 s on five and 0.9 to 1.4 on the rest. It is now 0.8 to 1.1 s on all.

The opposite mistake, taking an open member for a cone, happened to restarted doors whose witnesses had died (chaos seed 90329). The walled then left them, and the meeting was dark to its end:
8,389 frames missed. A member that is open and has a link to a walled one now stays open, and 55 are missed. Two attempts at a small meeting that shows this failed, so only that seed tests it.

## What is left
- A member behind a NAT that restarts when no open member is left [gets back in](bug-no-door.md) only while its neighbours' NATs remember it.
- In a meeting of about five or fewer, everybody has already sent to everybody, and reach stays unknown. Links are then simply tried.
- A cone and a symmetric NAT are never linked, although guessing ports sometimes works in the field. Routing goes around.
- A node that moves when no open member is left cannot be found again.
- An IPv4-only and an IPv6-only member keep trying to link, and fail.
