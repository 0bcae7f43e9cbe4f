# Orders were dropped from the queue, and removals waited among certificates

**How it showed.** Only the first pages of a new link's roll left the chair's node. A dismissal took 10 to 42 s to reach the next member, and a crowd of newcomers 53 to 75 s to get 20 removals.

**Cause.** Orders shared a bounded queue of bytes, and what did not fit was dropped. Those that a newcomer fetched went last, as history, in the order of their ids, behind the answers to its own asking.

**Fix.** Orders wait by their ids, for each member (`OwedOrders`), so there is room for all and a node's own are never dropped. Each member gets the most urgent first (`urgency.h`).
Fetched orders and talk about orders get equal shares. A comparison with a node that lacks many begins with all but the certificates. A newcomer asks less often when asking brings nothing,
and fetches different sixteenths from different members.

**Tests.** `sim.Of/CatchingUp.ACrowdWaitsForAllOfSixHundredOrdersAndGetsTheRemovalsFirst` and `OneNewcomerToSixHundredWaitsAFewSeconds`.

**Cost.** A range has one more byte. While a node is sending orders to newcomers, its chat gets a smaller share. [The waits](bug-served-before-catching-up.md) were measured.

**Tried, and failed.** At first a newcomer also opened comparisons itself, when an informed member's summary came. The talk then filled its own uplink, and it fetched most orders twice or more.

**Tried against the fix.** A roll of 600 left a line of 64 kbit/s whole: `Leaving.ARollOfSixHundredGoesOutWholeFromTheThinnestLine`.

**Found by** the review of b8965d0, in its part on the record.
