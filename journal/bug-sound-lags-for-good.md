# After a feed had stalled once, a recording's sound stayed seconds behind its picture

**How it showed.** The sending ffmpeg was paused for 3 s, and caught up in a burst. The sound from `tidemesh watch` was 3 s late from then on. That of `tidemesh record` stayed 0.5 s late.

**Cause.** A frame can be dated at most 1 s back, so all of the burst was dated alike. Speech is laid end to end, and with no pause in it the lead was never given back.

**Fix.** `media/speech_lag.h`, for both commands. Speech may run up to 0.5 s behind, for up to a second. Beyond that, packets are left out until it is within 40 ms. `record` says when it has cut a burst.

**Test.** `Rtp.SpeechIsBackInStep...`, `RecordingTest.AVoiceIsBackInStep...`.

**Cost.** `watch` loses about as much sound as the stall lasted, if that was over a second. Those packets were seconds old, and carry no true date.

**Not done.** Moving the picture along with the sound would keep it all. But each stall would then add its length to the delay of a live player, for good.

**Found by** a tester of the clients.
