# In a small meeting, open members who were far apart were taken for cones

Those with a forwarded port still are (`known.forwarded-and-far`).

**How it showed.** Three members with open ports were 120 ms of round trip apart, and the later ones often called themselves cones. Once the host had left, even a fresh invitation named no door that worked.

**Cause.** A node asks witnesses for a greeting, and is a cone if none counts within 280 ms. But a greeting does not count once the node has sent to that witness, as it soon does to everybody in a small meeting.
Such witnesses were dropped only if their links had opened in time, which far ones had not. And from very far away no greeting comes that soon. A large meeting puts this right with other witnesses. A small one has none.

**Fix.** A node that is seen at its own address waits for twice its longest round trip, and does not go by witnesses that it has sent to. Its reach then stays unknown, so invitations name it.

**Tests.** `OpenMembers.AreNotTakenForConesInASmallMeetingFarApart`, `Firewalls.AreFoundInASmallMeetingFarApart`.

**Cost.** A node behind a firewall with no NAT is found out up to a second later, or in a small meeting only by dial-backs, after some seconds.

**A forwarded port** has a translated address, as nearly every cone has, and routing needs a verdict at once. Two ways were tried:

| | `OpenMembers.NorAreThoseWithForwardedPorts` | cost |
| --- | --- | --- |
| Every node waits for far witnesses, as one with no NAT does. | passes | Every cone of a small meeting is unknown until dial-backs refute it, 7 s or more. One other test of reach failed. |
| A cone is only presumed if every witness had been sent to. | fails at 150 ms one way | The witnesses were sent to just after the verdict. |
| **That, or if two round trips take longer than the test.** A dial-back then tries the verdict once. | passes | up to twelve knocks for such a node |

A dial-back that arrives makes the reach unknown, and not open, since a NAT that lets in any port of a known host passes it too. Invitations name such a node, after the open ones.

**The check's own network** (`promises/wan.cpp`) was suspected first. It did give every dial-back the usual port, so that none counted. It now keeps their ports, which did not change this bug.

**Found by** a tester of the doors, with real processes.
