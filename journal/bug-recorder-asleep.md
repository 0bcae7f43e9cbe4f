# After a sleep the recorder encoded all of it as silence before it saved anything more

**How it showed.** In virtual time, 3 s of speech with two sleeps of 2 minutes gave a file of 243 s. No real machine was suspended.

**Cause.** The recorder's clock counts sleep, and sound is never left out. So one turn encoded the whole sleep, and meanwhile drew and saved nothing, which breaks the promise that a crash costs about a second. Speech that came before that turn made the mixer hold the whole gap, at 690 MB an hour by reckoning.

**Fix.** Over a minute with no turn and no sound is cut to 2 s, and the command says so. A recorder that is only held up by its disk still keeps all the speech that came meanwhile.

**Test.** `RecordingTest.TimeAsleepIsLeftOutWhetherSpeechOrTheClockShowsItFirst`.

**Cost.** After such a gap, a place in the file no longer tells the time since the recording began.

**Found by** somebody during the round's mending. Who it was is not recorded.
