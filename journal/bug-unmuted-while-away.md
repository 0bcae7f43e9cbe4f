# A microphone that was muted and unmuted during a break came back on

**How it showed.** A chair muted somebody who was cut off, and relented before they were back. They were then heard with no click. So it was with a camera.

**Cause.** The page turns a device off when it sees it stopped. The log keeps only the latest order, so it never saw that.

**Fix.** The meeting's state names the orders in force that have allowed the user's microphone and camera again. If one is new after a break, the page turns that device off.

**Test.** `page.on_air`.

**Cost.** Two more keys in the state. Such an order during a break turns the device off even if nothing was stopped before it.

**Later.** Somebody who was barred and then made a presenter within one break kept their camera on. The log cannot tell them from a new presenter who was never barred, so now both have it turned off.

**Found by** a tester of the clients, by reading.
