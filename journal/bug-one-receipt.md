# One member's lie could confirm that an order was safe

**How it showed.** By reading, and then in virtual time: a receipt from a member who had saved nothing ended the chair's wait.

**Cause.** One receipt was enough, from anybody.

**Fix.** For its own orders a chair waits for two members' receipts, unless one is a chair's or nobody else is within reach.

If only one has answered when the wait ends, the command says that, and not that nobody has.

**Tests.** `OrderReceipts.*` and `SavedOrders.*` in `test_meeting`.

**Cost.** `tidemesh chair` and `leave` wait for the second quickest disk. Two who lie together, or one with a made-up member, can still do it: nothing can prove what is on another's disk.

**Found by** somebody who read the code during the round's mending. Who it was is not recorded.
