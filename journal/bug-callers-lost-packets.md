# A recording lacked a caller's speech, and exited 0

A tester of the connectors found it, by dropping the provider's RTP for 8 s. The bridge saw the gap in the packets' numbers, and told nobody.

Now four or more packets that are lost in a row count as missed speech, for no longer than the line was silent. The cost is that `record` fails more often on a lossy line. The test is `Calls.HaveWhatTheirLineLostCountedAsMissed`.

The same tester paused a speaking member's browser for 8 s, with the same result. That has [a mend of its own](bug-frozen-page-unrecorded.md).
