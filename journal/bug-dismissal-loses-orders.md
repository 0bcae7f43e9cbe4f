# Dismissing a chair lost its removals, let its orders lapse, and flipped others

**How it showed.** A deputy removed somebody while the organiser was away or cut off, and was then dismissed: no member held the removal any more. With 620 orders, the dismissal took 10 to 42 s to arrive,
and removals lapsed meanwhile. With a fast clock, a dismissal muted again somebody who had been unmuted. After one order stamped 2^52, every later dismissal dropped the lock and the link.

**Cause.** A dismissal erased all of the chair's orders. The organiser's node signed copies first, one stamp later, and only of what it held. Copies and dismissal arrived in any order.

**Fix.** A dismissal names the orders that stand by their hashes, and nothing is signed again. It voids the rest in one step, once all of its pages are there. It also names the members who have been in.
Any of those who had accepted a removal countersigns it, and it then counts everywhere. The organiser's node does not dismiss before it has heard from another member. [The protocol](../docs/orders.md) has the rules.

**Tests.** `Dismissing.*`, `Dismissals.*` and `OlderLog.*` in `test_meeting`.

**Cost.** A new kind of entry and a countersignature, which older nodes cannot read. Older logs open as before. A dismissal takes 16 bytes for each order and each member, in the log for good.
Until its last page has come, a changed node of that chair can still give orders, which are then undone. An organiser who is first in has to wait for another member.

**Ruled out.** Naming by the 8-byte id: an author can give two entries the same one. Obeying each page as it comes: if the organiser crashes half way, newcomers refuse what the others hold.
Taking any member's word for a removal: the dismissed chair makes up a member. [What is left of that](bug-false-witness.md) cannot be closed.

**Tried against the fix.** Torn, repeated and compacted writes [lost a removal](bug-countersignature-not-saved.md), a crash left [half a dismissal](bug-half-a-dismissal.md), and some were [not told](bug-dismissal-not-told.md) of one. All are mended. Two copies of the key that dismissed at once lost no removal, and all ended alike.

**Found by** the review of b8965d0, in its part on the record, and by the outside check of the promises.
