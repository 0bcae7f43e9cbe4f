# A recording lacked the words of a caller whose line died, and exited 0

**Found by** a tester of [the fix for lost packets](bug-callers-lost-packets.md).

**How it showed.** The line died in mid-sentence, or lost half of its packets in runs of three. Or it lost a caller's first words, and the recorder's node had come after that caller.

**Cause.** A loss showed only when a later packet came, and only from four in a row. And a latecomer takes the first number that it hears for the beginning.

**Fix.** A line that stops within 100 ms of speech counts as lost for each 2 s that it stays so, unless it is held or muted. Short runs count while the caller talks. A frame of silence goes before a long gap as well as after it.

**Test.** `Calls.WhoseLineDiesInMidWord...`.

**Cost.** An exchange that suppresses silence with under 100 ms of hangover brings needless warnings. A line that dies in a pause still looks like one that suppresses silence.

## The false alarm that this fix brought

**Found by** a tester of this fix, 3 times of 3. With noise at -48 dBFS and a hangover of 200 ms, each of a caller's pauses was listed as a loss, and `record` exited 1.

**Cause.** All above -52 dBFS counted as speech, so the hangover did too.

**Fix.** A line stops in mid-word only if one of its last five packets was above -32 dBFS, or both within 12 dB of that caller's voice and 10 dB above their room. Each bound alone fails: the room is unknown if it comes only after words, and the voice before the first one. Comfort noise or a key shows that the line lives, whatever the level.

**Test.** `AMouthpiece.*`.

**Cost.** More of the gaps between words look like pauses. A line that dies in one is told of when it comes back or its call is given up.

## A short break, and then another source

**Found by** a tester of the connectors, 3 times of 3. A provider's media relay failed over in 1.7 s, and `record` exited 0 with that hole.

**Cause.** A new source has new numbers, so no packet seemed lost, and a line counted as dead only after 2 s.

**Fix.** Any break of 0.5 s in mid-word counts when the sound is back, whatever the numbers say. The test is `AMouthpiece.CountsAShorterBreak...`.

**Cost.** So does a stall of that length, which leaves the same hole.
