# A long advert aborted the node

**How it showed.** A gateway for about 120 streams died on a failed check as it sealed its advert. 110 honest microphones did that, and so did one member who subscribed to everybody's streams.

**Cause.** An advert was limited to 128 entries, but an entry takes up to 13 bytes.

**Fix.** The writer of routing records ends any list where the datagram ends. `Mesh::seal` refuses a payload that is too long, so no other record can reach that check either.

**Tests.** `LargestRecords.*` write the largest of every record. `Cheats.OneWhoAsksForEverybodysStreamsStopsNobody` plays the lab's `glut` cheat.

**Cost.** A gateway for more streams than fit advertises only the first. The format is the same.

**Attacked.** The reproducer passes. The largest mesh messages and greetings were added up by hand, and fit. A subscriber to 200 streams did push another's out of the advert: see [the routes](bug-routes-filled.md).

**Found by** the review of b8965d0, in its part on the core.
