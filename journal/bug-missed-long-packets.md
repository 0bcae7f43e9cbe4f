# A recording lacked 1.6 s of a field line's speech, and exited 0

**Found by** a tester of the connectors.

**How it showed.** A guest's field line dropped for 1.2 to 2 s in mid-speech. The file had holes of 0.85 to 1.6 s, with no warning, 5 times of 5. The same drops on an ordinary line gave exit 1.

**Cause.** `MissedSpeech` told of 15 frames, meaning 0.3 s. A field line's frames are 120 ms long.

**Fix.** It weighs missed frames by the length of that speaker's latest packet, or of the first that follows. It has moved to `media`, which can read that length. `record`, `caption --engine` and `watch` share it.

**Test.** `Gaps.MissedSpeechIsWeighedByTheLengthOfItsPackets`.

**Cost.** Three frames that a field line loses close together now fail a recording.
