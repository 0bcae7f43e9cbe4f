# A camera that came back into a recording began with its old picture

**How it showed.** Somebody who shared a screen turned their camera off and on. Its last picture showed until a new one was decoded.

**Cause.** The painter never forgot a camera's picture.

**Fix.** It does when the camera loses its tile.

**Test.** `RecordingTest.ACameraThatComesBack*`.

**Cost.** None.

**Beside it.** A recorder that had been paused blamed the disk or the encoder. Its warning now names a hold-up of the program too.

**Found by** a tester of the media fixes, by reading.
