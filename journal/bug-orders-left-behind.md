# A chair who left soon after an order took it along

**How it showed.** After `chair new-link` and `leave`, both with exit 0, 8 to 11 of 12 strangers came in by the old link. A dismissal could be lost the same way.

**Cause.** Nothing knew whether any other member had an order, and leaving did not wait for the log's outbox.

**Fix.** `OrderCustody` knows for each order a member who is present and holds it. For an order given here that takes a receipt, and one from a dismissed chair counts only if nobody else is there.
`tidemesh chair` waits for that (the action `spread`), and so does `Node::leave`, for Ctrl-C too, with camera and microphone off. If they give up they say so, and leaving [exits 1](bug-order-looks-refused.md).
A chair whose order was overtaken by its own dismissal is told that too, and one who is alone is told that nobody else knows yet.

**Tests.** `Leaving.*` in tests/node/custody_test.cpp; `Spreading.*`; `Saving.ChairAndLeaveSayWhenNoOtherMemberHasTheOrder`.

**Cost.** An order's command waits for a round trip and another member's write. Leaving takes no longer when the orders have spread, and up to 50 s when they have not. Receipts may now name orders; no message is new.

**Tried, and failed.** Asking three members about 32 orders each, ten times a second: at a cap of 2 Mbit/s `dismiss` gave up with 620 orders to spread. By arithmetic the questions alone would take most of the log's share of the uplink, so they are now fewer. Dismissals changed at the same time, so that this was the cause is not proved.

**Tried against the fix.** A roll of 600 from a line of 64 kbit/s, and all leaving at once, held. [Two who left together](bug-leaving-together.md) broke it.
In [drawn meetings](drawn-meetings.md), an order was called safe only with another disk, but for a chair who had been [dismissed and appointed again](bug-dismissal-not-told.md) unawares. That is mended.

**Found by** the review of b8965d0, in its part on the record.
