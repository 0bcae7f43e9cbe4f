# A microphone that was muted and unmuted during a break came back on

**How it showed.** A chair muted somebody who was cut off, and relented before they were back. They were then heard with no click. So it was with a camera.

**Cause.** The page turns a device off when it sees it stopped. The log keeps only the latest order, so it never saw that.

**Fix.** The meeting's state names the orders in force that have allowed the user's microphone and camera again. If one is new after a break, the page turns that device off.

**Test.** `page.on_air`.

**Cost.** Two more keys in the state. Such an order during a break turns the device off even if nothing was stopped before it.

**Later.** Somebody who was barred and then made a presenter within one break kept their camera on. The log cannot tell them from a new presenter who was never barred, so now both have it turned off.

**Later still.** A page sees no break if its node is cut off together with another, or if it is a guest whose host is. The page also remembers the two ids through a reload.
The node then called such an order late if it had been fetched or was over 2 s old. That missed some stops and made up others, so now [the stop travels with the order](bug-stop-never-shown.md).
To turn a device off for every new order was not taken: making a presenter would stop their camera, and unmuting all would silence all.

**Found by** a tester of the clients, by reading, and later with real cuts.
