# A recording dropped its pictures while it waited for the disk

**How it showed.** With 400 ms for each sync, two thirds of the pictures were lost. One sync of 8 s left 8 s with none. Nothing was said.

**Cause.** One thread drew, encoded, wrote and synced, and then went on from the present.

**Fix.** Another thread writes and syncs. What the disk is not ready for waits in memory, up to 256 MB. If seconds of pictures are left out all the same, the command says so.

**Test.** `RecordingTest.GoesOnWhileItsDiskHangs...`, `SaysSoIfItHasLeftOut...`.

**Cost.** A failed write is reported up to half a second later.

**Found by** a tester of the clients.
