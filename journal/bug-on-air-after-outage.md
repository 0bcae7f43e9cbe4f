# After a long outage of the network, a camera and microphone went back on the air

**How it showed.** A member's machine lost its network for 100 s. When it came back she was seen and heard with no click.

**Cause.** Any word from the local node counted as being in the meeting.

**Fix.** It counts only while the node has a link or a guest, or is a host that has been alone since the devices were turned on.

**Test.** `page.on_air`.

**Cost.** Somebody whom all the others have left has their devices turned off after a minute. A node cannot tell that from a cut.

**Found by** a tester of the clients.
