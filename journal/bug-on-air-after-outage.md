# After a long outage of the network, a camera and microphone went back on the air

**How it showed.** A member's machine lost its network for 100 s. When it came back she was seen and heard with no click.

**Cause.** Any word from the local node counted as being in the meeting.

**Fix.** It counts only while the node has a link or a guest, or is a host that has been alone since the devices were turned on.

**Test.** `page.on_air`.

**Cost.** Somebody whom all the others have left has their devices turned off after a minute. A node cannot tell that from a cut.

**Later.** A reload began the minute afresh, and a host that was reloaded in a cut took itself to be waiting for the first to come, and so stayed on for good. The page now carries both the time and its company through a reload. `page.on_air`, `page.company`

**Found by** a tester of the clients.
