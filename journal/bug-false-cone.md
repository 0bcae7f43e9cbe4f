# In a small meeting, open members who were far apart were taken for cones

Those with a forwarded port still are (`known.forwarded-and-far`).

**How it showed.** Three members with open ports were 120 ms of round trip apart, and the later ones often called themselves cones. Once the host had left, even a fresh invitation named no door that worked.

**Cause.** A node asks witnesses for a greeting, and is a cone if none counts within 280 ms. But a greeting does not count once the node has sent to that witness, as it soon does to everybody in a small meeting.
Such witnesses were dropped only if their links had opened in time, which far ones had not. And from very far away no greeting comes that soon. A large meeting puts this right with other witnesses. A small one has none.

**Fix.** A node that is seen at its own address waits for twice its longest round trip, and does not go by witnesses that it has sent to. Its reach then stays unknown, so invitations name it.

**Tests.** `OpenMembers.AreNotTakenForConesInASmallMeetingFarApart`, `Firewalls.AreFoundInASmallMeetingFarApart`.

**Cost.** A node behind a firewall with no NAT is found out up to a second later, or in a small meeting only by dial-backs, after some seconds.

**Still open.** A node whose address is translated is judged as before, since nearly all of those are cones, and routing needs to know that at once. A newcomer that is told of it can still show it to be open.

**The check's own network** (`promises/wan.cpp`) was suspected first. It did give every dial-back the usual port, so that none counted. It now keeps their ports, which did not change this bug.

**Found by** a tester of the doors, with real processes.
