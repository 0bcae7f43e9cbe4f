# An order whose command had exited 1 took effect

**How it showed.** A chair who was cut off gave an order. The command waited, and exited 1, as it does for a refusal. The order was saved, and later reached everybody.

**Cause.** Since [the command waits for another holder](bug-orders-left-behind.md), giving up on that was a failure.

**Fix.** It then warns on standard error, and exits 0. It still exits 1 if the order is not saved, or its chair has been dismissed meanwhile, and so does leaving with an order that nobody else holds.

**Test.** `Saving.ChairAndLeaveSayWhenNoOtherMemberHasTheOrder`.

**Cost.** A script that must know that an order has spread has to read that warning, or use the action `spread`.

**Found by** somebody during the round's mending. Who it was is not recorded.
