# An order whose date is corrected can pass for earlier than a call that was dated ahead

**Found by** the seeded test `DrawnPast`, in seed 1094.

**How it showed.** The organiser's clock was 400 days fast in two calls running, and a ballot of the first was dated by it. An admission in the second then gave that ballot, which was struck, its name. No count changed.

**Cause.** By reading: the ballot was clearly earlier than the order as that was given, so the order did not name it. The order was then moved back to its true date, and the ballot was not.

**Fix.** None yet. A redating should carry spans of its own, over the records that its chair held when it gave the order.

**Not chosen.** To date a ballot no later than its close is kept, but did not mend this seed.

**Tests.** `known.corrected-order-takes-a-ballot`.
