# A microphone that was muted and unmuted during a break came back on

**How it showed.** A chair muted somebody who was cut off, and relented before they were back. They were then heard with no click. So it was with a camera.

**Cause.** The page turns a device off when it sees it stopped. The log keeps only the latest order, so it never saw that.

**Fix.** The meeting's state names the orders in force that have allowed the user's microphone and camera again. If one is new after a break, the page turns that device off.

**Test.** `page.on_air`.

**Cost.** Two more keys in the state. Such an order during a break turns the device off even if nothing was stopped before it.

**Later.** Somebody who was barred and then made a presenter within one break kept their camera on. The log cannot tell them from a new presenter who was never barred, so now both have it turned off.

**Later still.** A page sees no break if its node is cut off together with another, or if it is a guest whose host is. So the node says that such an order is late, if it had to fetch it or it was over 2 s old (`src/meeting/late_orders.cpp`).
The page also remembers the two ids through a reload. `Doors.NodesThatWereCutOffTogether...` and `page.on_air` test that.
So a presenter whose order comes late, for whatever reason, has their camera turned off once.
To turn a device off for every new order was not taken: making a presenter would stop their camera, and unmuting all would silence all. A stop is still missed if the chair relents in the moment after a cut heals, before the stop has been fetched: up to 120 ms after it, with no delay on the network. That is open, as `known.relents-as-a-cut-heals`.
Three ways were weighed, and none was built. To take an order that lifts nothing here for late would silence a speaker whom a chair unmutes needlessly, or with all the others.
To go by a link that has just come back misses those who have no link across the cut. And if the chair pushed its old order again first, the members who hold it would not pass it on. It needs the order to name the one that it lifts, which is a change of format.

**Found by** a tester of the clients, by reading, and later with real cuts.
