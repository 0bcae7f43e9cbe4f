# An order's answer waited for megabytes of zeros

**Found by** a test that failed now and then under load, `SmallDisk.ALogThatHasNoRoomToStartAgainStillTakesOrders`.

**How it showed.** That test took 3 s of processor, and 37 s on a crowded core, where an order is refused after 20 s at the disk. The failure itself did not repeat in 36 runs, so this cause is inferred.

**Cause.** Its log has 32 MB of zeros, as a failing disk leaves them. They were searched for a record byte by byte, several times over, and once on the thread for which an order waits.

**Fix.** No record has a length of zero, so runs of zeros are passed over in blocks.

**Cost.** None.
