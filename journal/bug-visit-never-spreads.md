# A visit could be in nobody's attendance, if its member had a thin line and the chat was busy

**How it showed.** Among 30 real nodes that all chatted, a member with 1.5 Mbit/s took part for 42 s, and then came back with an old folder. No node had that visit.

**Cause.** The log may take 4% of an uplink, and all that concerns visits went last. Where passing on the chat used up that share, the node sent neither its visit nor any comparison of visits.
That was shown in virtual time. The real run fits it, but its queues were not traced.

**Fix.** The outbox's lanes now share the pace, so history is slow but never stands still ([orders that spread slowly](bug-orders-spread-slowly.md)).

**Test.** `Attendance.AVisitSpreadsFromANodeWhoseLineIsFullOfChat`.

**Cost.** On a line that is full, chat gives up a small part of its share.

**Found by** the outside check of the promises at b8965d0.
