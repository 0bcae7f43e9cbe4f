# A recording lacked the words of a caller whose line died, and exited 0

**Found by** a tester of [the fix for lost packets](bug-callers-lost-packets.md).

**How it showed.** The line died in mid-sentence, or lost half of its packets in runs of three. Or it lost a caller's first words, and the recorder's node had come after that caller.

**Cause.** A loss showed only when a later packet came, and only from four in a row. And a latecomer takes the first number that it hears for the beginning.

**Fix.** A line that stops within 100 ms of speech counts as lost for each 2 s that it stays so, unless it is held or muted. Short runs count while the caller talks. A frame of silence goes before a long gap as well as after it.

**Test.** `Calls.WhoseLineDiesInMidWord...`.

**Cost.** An exchange that suppresses silence with under 100 ms of hangover brings needless warnings. A line that dies in a pause still looks like one that suppresses silence.

**Open.** A tester of this fix showed a wider false alarm, 3 times of 3. With noise at -48 dBFS and a hangover of 200 ms, each of a caller's pauses is listed as a loss, and `record` exits 1. `Mouthpiece::take` calls all above -52 dBFS speech; it should go by the line's own noise, and believe comfort noise. The fix stays, since a silent loss is worse. This has no test yet.
