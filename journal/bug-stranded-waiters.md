# Those who waited behind a firewall were stranded when their only door left

**How it showed.** Eight waited behind stateful firewalls, by a link that named one door. That member left. A second chair admitted them all, and 90 s later two to six still waited.

**Cause.** An outsider is told of no members, so it can knock only at its door. A member's knock gets past its firewall only by way of somebody who has a link to it.
On the ring of runs a member linked only to the first outsider after it, and that member could be the door itself. So half of them had no second link.

**Fix.** The two members before an outsider on the ring, of those that can link to it, keep a link to it (`Vigil::keep_outsiders`). When one goes, the next reaches it by way of the other. It is sent no list and no addresses. They are now [the first two on the ring](bug-outsider-meets-all.md).

**A sibling.** A member that was cut off for over 10 s suspected the outsiders that it watched. They get no gossip, so they never refuted that, and vanished from the chairs' lists while they still waited.
Now whoever has a link to an outsider tells it of a suspicion about itself, and of nothing else.

**Tests.** `WaitingBehindFirewalls.*`.

**Cost.** An outsider's node meets three members at first, where it met one or two. Members that come back from a cut link to it too, as they did before: after eight of ten had been cut off in turn, it had met 5 to 9 of them, where it met 5 to 7.
Each link costs 1 kbit/s. A member seeks no more of them than take a twentieth of its upload, or 32 if that is more, so in a larger crowd some still depend on their door.

**Two more.** Behind symmetric NATs seven of eight were stranded although another member was open. With one link a node cannot tell its NAT, so its keepers were members behind firewalls, who could never reach it.
Now the first two open members keep it too, until it knows (`AlsoFromBehindSymmetricNatsIfOneOtherMemberIsOpen`). It may so meet up to five members at first.
And keepers looked for outsiders only every 2 s, so a door had to last for up to 4 s. They now look twice a second (`AlsoIfItGoesSoonAfterTheyCame`).

**Still open** (`known.door-goes-at-once`). The door must last for about 2 s: a newcomer is shown to others only once it has found its neighbours, and an outsider searches for 1.5 s in vain.
Ending that search when it is turned away was not tried: a member with an old disk is turned away for a moment too, and would then choose its routes blind. No design closes the gap altogether.
Nor can anybody reach one behind a symmetric NAT when no other member is open. They need a fresh link.

**Found by** a tester of the meeting's record, with real processes. The sibling was found by its fixer, while reading the code.
