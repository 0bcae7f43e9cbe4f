# Subtitles on a slow disk froze the picture

**How it showed.** With each write taking 1.5 s, a recording had 753 of 1,124 pictures, and no warning.

**Cause.** The subtitles were written by the thread that draws. Only a single gap of over 2.5 s was told of.

**Fix.** A thread of their own writes them, and tries again after a failure. Each freeze of over a second counts as a loss. A recording is refused if old subtitles have its name: they used to stay beside the new film.

**Tests.** `SlowDisk.SubtitlesThatWait...`, `RecordingTest.CountsEachShorterFreezeToo`, `ARecorder.DoesNotLeave...`.

**Cost.** None.

**Found by** a tester of the connectors.
