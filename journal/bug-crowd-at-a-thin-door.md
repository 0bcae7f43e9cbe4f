# A crowd that joined through thin doors saw nothing for 20 s

**How it showed.** A hundred joined within a second through two doors of 1.5 Mbit/s, and no frame was played for over 20 s.

**Cause.** Each newcomer's load probe made its door send 120 echoes, each in a pressing datagram of its own. Pressing letters always went before gossip, so newcomers heard of nobody but the doors,
and probed those again. The door also left part of its cap unused: the pacer took itself to be idle whenever only the mesh was waiting, and so never made up for waking late.

**Fix.** Behind a backlog of pressing letters gossip gets every other datagram's worth, and echoes share datagrams as gossip. The pacer rests only when the mesh has nothing either.

**Then the last still took 3 to 6 s.** Traces of 29 real nodes and of `nasty/rush` showed four more causes.
- The door knew nobody yet to tell the first newcomers of, and they never asked again.
- It answered every want and digest in full, passed every rumour to everybody, and sent loads for clock probes, all in the quarter of its uplink that media leaves. One turn for each of 29 took over 2 s.
- Newcomers compared directories only with their partners, which the door was.
- A node that had fetched all the orders from others still waited up to 2 s for the door to say again what it had already said.

**Second fix.** A swamped door tells each of four strong members, newcomers first, and sends no load. A lonely newcomer asks again. A node with no strong partner compares with its other links.
A claim to have more orders lapses once the node's orders have the hash that the claimant showed. That member does not count as a witness, so two others must still agree.

In `nasty/rush` the last node served after 4.3 to 6.0 s on three seeds, and now after 1.8 to 2.3 s on four. With 29 real nodes it was 4.3 s, and is 1.3 s.

**Still open.** Far phones now get frames from their second second on, but drop some until about 4.3 s: each frame is charged 40 ms or more for a queue that
[has yet to be ruled out](standing-queues.md). A few pairs of 340 miss 98% by that (`known.outages/thin-host`).

**Tests.** `call.nasty/rush`, `call.nasty/rush-200`, `mesh.Outbox.*` and `meeting.CatchUp.NeedNotHearAgainFromOneWhoseOrdersHaveAllCome`.

**Cost.** Behind a backlog, pressing letters wait up to twice as long. A swamped node's partners may hear news only at their next comparison. In a meeting of two or three, a newcomer asks for introductions for 2 s.

**Attacked.** One member could keep a thin node swamped within its budgets, so that it passed on little news and never tried its uplink: letters were counted, and not those who wait for them.
Now more than four members must wait (`HostileMember.CannotMakeAThinDoorFeelSwamped`). Five keys can still do it, until they are removed.
A removal given while twenty come through thin doors reached the last who served within 1 s, with the lapsing of claims and without (`CatchingUp.ACrowdAtThinDoorsHearsOfARemovalThatIsGivenAsItComesIn`).

**Tried, and dropped.** Sending every echo as gossip, backlog or not, left the newcomer of `mesh.Meeting.ANewcomerKnowsTheSourcesAndItsNeighboursWithinASecond` a neighbour short.
Announcing a newcomer at once when it knew only its door gained nothing that could be measured, and left it no stranger to test its NAT with.

**Found by** the audit. The review of b8965d0 traced it, in its part on outages, and the outside check of the promises showed it too.
