# One node's word could keep a guest out, or draw it away from its host

**How it showed.** A removed member that accused the honest door of a link in turn kept the guest out for good. An honest node that had missed a host's admission drew guests from that host.
And two doors of the link that spoke for a removed member outweighed the honest nodes.

**Cause.** The fix of [the false host](bug-false-host.md) went by what nodes said, since the page could not check orders.

**Fix.** A node sends the signed entries behind a charge, and behind its own standing (`src/guest/testimony.cpp`). The page checks them and judges by a node's rules (`web/src/guest/orders.ts`), from what both sides show.
So a forged order counts for nothing, and leaving one out gains nothing. All dismissals go with them, or a dismissed chair could let itself in. The counting of doors is gone.

**Tests.** `page.guest_slander`, `page.guest_faults`. `Grounds.AreTheBytesThatThePageIsTestedWith` holds the node and the page to the same bytes and verdicts.

**Cost.** One more notice in the guests' protocol, and the rules of admission are now written twice. Whoever has the meeting's secret can learn the keys of dismissed chairs and of those whose orders are shown, the name under which a door was admitted,
and the name in the removal of a key that it knows. A node that answers pings and no inquiry holds a guest up for 3 s, where it was 1 s. The page reads an admission's expiry by its own clock.

**Attacked.** The page's rules were read against a node's, line by line. Withholding a later admission or a dismissal gains nothing. These were mended, with tests in `page.guest_slander` and `Evidence`:
- The page took a witness's word for a dismissed chair's removal that was dated beyond any clock, which no admission could then overrule. And it voided orders by half a dismissal. No node does either.
- A removal that had been sent to a guest was not sent again once it was countersigned. After the dismissal, that guest took it for void.
- An old order, shown just after a guest had taken a host and before that had shown its own, drove the guest away. Now the defence comes first, which can cost a round trip and a tick when joining.
- With 4,000 orders from one node, each judgement took 24 million steps, and there are ten a second. Now it takes under 50 for each order.
- Anybody with the secret was shown every chair's key.

The test of a node that accuses all the others would have passed a guest that believed it, since that node was the nearest. In a second one it is the furthest.

**Still open.** [Rolls are shown to those who are shut out](bug-roll-shown.md). 
**A guest's date.** A guest whose clock was behind took a host whose certificate had expired. A member who shows a certificate and still accuses its holder says that it has expired, so the guest now prefers any other host (`page.guest_date`).
It takes that one if no other has room, since a guest with a right clock and a lying accuser sees the same bytes, and must not be kept out. A guest whose clock is ahead errs on the safe side. Cost: a member can draw guests away from a host that is in by a certificate alone, until it is removed.

**Found by** a reviewer who attacked the fix of [the false host](bug-false-host.md).
