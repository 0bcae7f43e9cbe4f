# A caller with the old PIN got in when the bridge's node was given the new link

**How it showed.** A chair replaced the link. A caller with the old PIN waited at the door. The node was started again with the new link, as the manual says, and the caller was in.

**Cause.** The node showed its own present ticket for each guest of a client, at each connection.

**Fix.** A call keeps the link whose PIN it gave, and names it with the new request `set_guest_link` whenever it is brought in. For a client that names none, the ticket is fixed at the first `set_guest`, so a wait for a seat gains nothing either. When the node will not give out its link, the bridge asks `get_own_link`. It used to go by the last PIN that it had seen, which was wrong while a node with a new link caught up, and was none at all after the bridge's own restart.

**Tests.** `Calls.ComeBackByTheLink...`, `PeopleOfAClient.ComeByTheirOwnLink...`.

**Cost.** Two more requests in the local API. The bytes of `set_guest` stay as they were, so that other clients keep working.

**Found by** the testers of the connectors and of the guards.
