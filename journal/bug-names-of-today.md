# Old ballots, visits and messages took today's names

**Found by** a tester who played a coordinator, and one of the guards.

**How it showed.** After 30 days, or a removal, they lost their vouched names. If a colleague used the computer on the next day, the ballot became his, and once he was admitted so did the visit and the messages.

**Cause.** Each was looked up in the certificate that is in force now. A ballot had the name of its key's latest visit.

**Fix.** `certificate_during` gives the certificate of a record's own time, from the orders that are kept anyway. So it holds for what is already stored. A new order also names the records that its chair holds, so that no clock puts it before them.

**Not chosen.** To have each record name its certificate. Stored records need the dates anyway, and a guest's page would have had to sign the name of an order.

**Cost.** Vouching for somebody no longer names their earlier messages, or a visit that is over.

**Tests.** `APastCall.*`, and `DrawnPast`. That was ported to 561f9996, with the exports as that build made them. All of its 25 seeds failed there, and between them the attendance, the chat, the transcript, the results and the ballots all changed.
