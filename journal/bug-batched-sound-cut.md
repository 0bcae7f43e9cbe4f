# `watch` and `record` left out most of the sound that came in batches

**How it showed.** Of 20 s of sound in Ogg pages of 2 s, both kept 4.7 s. `watch` said nothing.

**Cause.** [The bound on lag](bug-sound-lags-for-good.md) took each batch for a backlog, and held even with no picture to be in step with.

**Fix.** `watch` with no video cuts nothing. A burst that follows a burst and a pause is a batch, and is kept whole, up to 10 s. `record` takes a voice's first burst for one too, and ends only when all its sound is written. Both say when they cut.

**Tests.** `Rtp.SpeechWithNoPicture*`, `Rtp.LongBatches*`, `RecordingTest.SpeechThatComesInLongBatches*`.

**Cost.** Batched sound lies up to a batch behind its picture. `watch --video` still cuts the first batch to 0.5 s, since it cannot yet be told from a backlog ([mended later](feed-framing.md#a-burst-of-sound)). `record` now tells of the smallest cut too, such as that after ffmpeg's opening burst.

**What the fix broke.** A tester of it found that a feed with batches of 0.4 s stayed 1.2 s behind its picture after one stall, since any lag under 1.5 s passed for a batch's own. That is now one and a half times the batch's length, up to the same. The tester's run ends 0.44 s behind, from 0.31 s before the stall. `Rtp.ShortBatchesAreSoonInStepAgainAfterAStall`

**Found by** a tester of the media fixes.
