# An order whose date is corrected can pass for earlier than a call that was dated ahead

**Found by** the seeded test `DrawnPast`, in seed 1094.

**How it showed.** The organiser's clock was 400 days fast in two calls running, and a ballot of the first was dated by it. An admission in the second then gave that ballot, which was struck, its name. No count changed.

**Cause.** By reading: the ballot was clearly earlier than the order as that was given, so the order did not name it. The order was then moved back to its true date, and the ballot was not.

**Fix.** A redating names, in spans of its own, the records that are dated between the true present and the order's first date.

**Cost.** Up to 130 bytes in a redating, and one pass over the chat's future when it is signed.

**Not chosen.** To date a ballot no later than its close is kept, but did not mend this seed.

**Tests.** `AnOrderIsRedatedPastABallot/DrawnPast`.
