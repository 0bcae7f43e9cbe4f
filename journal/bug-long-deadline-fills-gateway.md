# With a long deadline, a gateway dropped a fast stream's frames

**How it showed.** With a deadline of 2 s, the viewers of a feed of 12 Mbit/s played as little as 72% of it.

**Cause.** A stream may hold 2 MB in 512 frames, against forgers. Frames that had passed their check counted too, and a gateway keeps those for a whole deadline.

**Fix.** Those have room of their own: 32 MB in 2,560 frames.

**Cost.** A source that sends so fast takes that much memory at each of its gateways.

**Test.** `Unchecked.FramesThatHavePassedLeaveRoomForTwoSecondsOfAFastStreamButNotWithoutEnd`.

**Found by** a tester of the media path.
