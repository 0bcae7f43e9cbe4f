# The bridge's node restarted while a caller talked, and `record` exited 0

**Found by** a tester of [the fix for a speaker's quick restart](bug-speaker-restarts-at-once.md).

**How it showed.** Holes of 0.5 to 11 s, after a kill or a SIGTERM, 8 times of 8. Neither the recorder nor the transcript told of them.

**Cause.** That node's own microphone was off, so its restart counted for nothing. The caller came back under a new run, whose numbers began at 0.

**Fix.** The bridge counts the time in which a caller's microphone is on and its node is away, and skips that many numbers once they are back on the air.

**Test.** `Calls.HaveTheTimeInWhichTheirNodeRestartedCountedAsMissed...`.

**Cost.** It counts though the caller may have said nothing.

**Open.** Nothing is told of a caller who mutes or hangs up before the node is back. [A later fix](bug-speech-lost-untold.md) deals with that.
