# Captions were confirmed that no disk had

**How it showed.** The captioner's disk was full and its node cut off. `caption` exited 0, and after a restart 27 of 43 lines were gone.

**Cause.** The node answered as soon as it had a line in memory.

**Fix.** A finished line is answered once it is on the node's disk, and refused if it cannot be saved. `caption` then stops, and says at which line. An engine goes on, warns, and fails at its end.

**Tests.** `SmallDisk.ACaptionThatItHasNoRoomForIsNotConfirmed`.

**Cost.** A sync for each line. Other members give no receipts for captions, so a full disk brings the refusal even if they have the line.

**Found by** a tester of the connectors.
