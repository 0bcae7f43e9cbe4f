# One viewer could force 22 key frames a minute, not 18

**Cause.** A plea may be repeated for 0.9 s at no charge, in case it was lost. A repeat that comes after the answer makes a second key frame.

**Fix.** A plea that is repeated costs 8 s of the viewer's allowance, not 6.

**Test.** `KeyFrames.OneViewerAskingWithoutEndForcesFewerThanAnEncoderMakesByHabit` has its bound of 18 again.

**Cost.** A viewer that keeps losing frames, and repeats its pleas, waits up to 2 s longer for a key frame.

**Found by** the review of b8965d0, in its part on the tests and the journal, as a test that had been eased.
