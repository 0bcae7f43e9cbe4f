# A recording began a new screen share with the last picture of the one before

**How it showed.** As in [old-screen](bug-old-screen.md), but in `tidemesh record`. The last half second of each scene was cut off too. And a block that had changed just 256 times during an outage would have passed for new.

**Cause.** The copy of a screen was kept for as long as its sharer's camera was shown. A scene took effect at once, though the movie is made half a second behind.

**Fix.** The copy is dropped when the screen is no longer shown, with any late frames of that sharing, and after 15 s with no frame. Each scene takes effect at its own time in the movie.

**Test.** `RecordingTest.ANewSharingNeverBegins...`, `ASceneBeginsWith...`, `AScreenIsForgotten...`.

**Cost.** None.

**Found by** a tester of the clients.
