# A screen share that the node refused hid a camera, and blanked every recording

**How it showed.** A feed or a first tab held a member's video, and she pressed *Share screen* in another tab. No screen was sent. But every page turned her camera off, and every recording showed one empty tile.

**Cause.** The node took the `screen` flags from a client that could not publish.

**Fix.** While a client holds the video, only its own `screen` flags count.

**Test.** `SessionTest.AScreenCountsForNothing...`.

**Cost.** None.

**Found by** a tester of the clients.
