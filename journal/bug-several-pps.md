# An H.264 key frame was given only the last of several parameter sets

**How it showed.** An encoder may use several PPS, and send them once. Later key frames went out with the last alone, so a viewer who began there lacked the others.

**Cause.** One SPS and one PPS were remembered.

**Fix.** They are kept by their ids, and a key frame that lacks any gets all. A new SPS means that the encoder has begun afresh, and drops the old ones.

**Test.** `Rtp.AlsoIfThereAreSeveralPictureParameterSets`, with made-up units. No real encoder was tried.

**Cost.** A few bytes on such key frames.

**Found by** reading.
