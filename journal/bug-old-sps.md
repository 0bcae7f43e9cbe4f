# `publish --h264` gave a new sender the last one's parameters

**How it showed.** ffmpeg was started again on a file of another size, without `-bsf:v`. `publish` said nothing, and all 100 pictures were wrong.

**Cause.** The SPS and PPS that are put in front of key frames were kept when the SSRC changed.

**Fix.** They are forgotten then. A sender that has none is told what to change.

**Test.** `Rtp.ANewSenderIsNotGivenTheParametersOfTheLast`.

**Cost.** None.

**Attacked.** By reading. A sender that keeps its SSRC and changes its size without sending parameters cannot be told from the last. Nothing else was found.

**Found by** the review of b8965d0, in its part on the clients.
