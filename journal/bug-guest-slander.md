# One node's word could keep a guest out, or draw it away from its host

**How it showed.** A removed member that accused the honest door of a link in turn kept the guest out for good. An honest node that had missed a host's admission drew guests from that host.
And two doors of the link that spoke for a removed member outweighed the honest nodes.

**Cause.** The fix of [the false host](bug-false-host.md) went by what nodes said, since the page could not check orders.

**Fix.** A node sends the signed entries behind a charge, and behind its own standing (`src/guest/testimony.cpp`). The page checks them and judges by a node's rules (`web/src/guest/orders.ts`), from what both sides show.
So a forged order counts for nothing, and leaving one out gains nothing. All appointments and dismissals go with them, or a dismissed chair could let itself in. The counting of doors is gone.

**Tests.** `page.guest_slander`, `page.guest_faults`. `Grounds.AreTheBytesThatThePageIsTestedWith` holds the node and the page to the same bytes and verdicts.

**Cost.** One more notice in the guests' protocol, and the rules of admission are now written twice. Whoever has the meeting's secret can learn the chairs' keys, the name under which a door was admitted,
and the name in the removal of a key that it knows. A node that answers pings and no inquiry holds a guest up for 3 s, where it was 1 s. The page reads an admission's expiry by its own clock.
