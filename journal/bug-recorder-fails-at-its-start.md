# `record` failed if somebody far away was speaking as it began

**Found by** a tester of the recorder's fixes, with 80 ms of delay and no fault.

**Cause.** Speech that was captured before the start and came after it was laid at the start, and pushed all that followed back. After a second out of step some was cut, and that was reported as a burst.

**Fix.** Speech from before the start is no part of the recording.

**Test.** `RecordingTest.SpeechThatWasOnItsWayAtTheStartIsNoBurst`.

**Cost.** None.
