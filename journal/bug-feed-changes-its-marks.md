# `publish` sent one broken picture when a sender changed how it marks

**How it showed.** In a unit test, an H.264 sender marked only each picture's end, and later every slice. Half a picture went out as a frame.

**Cause.** The marker was trusted once it had been right for a key frame.

**Fix.** H.264's marker never ends a picture. Nothing in a slice's header tells whether it is the last, so no test of the marker can be safe.

**Tests.** `Markers.ThatGoWrongLaterSpoilNoPicture`. It replaces a test that allowed the broken picture, and one that asked for no wait.

**Cost.** Every H.264 picture waits for the next: 33 to 40 ms at the usual rates, before its deadline begins to run.

**Found by** the author of the [earlier design](feed-framing.md), which accepted it.
