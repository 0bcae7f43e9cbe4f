# One member's video could freeze everybody's recording

**How it showed.** A member sent 487 kB of screen frames in 20 s. The recorder wrote nothing more and ignored Ctrl-C, and its file held 3.7 s of 54 s.

**Cause.** A WebP of 28 bytes can be 4096 by 2304, and each was decoded in full for a block of 128 by 128. But the fault was wider: every stream was decoded
on the thread that writes, through its whole backlog. Huge camera frames, or a slow machine, stalled sound and saving in the same way.

**Fix.** Each stream is decoded on a thread of its own, at a lower priority. A picture waits 15 ms for them, and then takes what they last made.
A stream that is a second behind loses its backlog, and its source is asked for a key frame. The program ends without waiting for a decoder.
Not decoded at all are a patch that is larger than its blocks, an H.264 packet of over 512 units, and more of one voice than there is time for.
The same attack now leaves 54.0 s of 54.0 s.

**Tests.** `RecordingTest.ACameraThatIsTooMuchToDecodeHoldsUpNobodyElseAndIsAskedToBeginAgain`, `RecordingTest.APatchThatIsLargerThanItsBlocksIsNotDecoded`,
`Decoder.RefusesAPacketOfMoreSlicesThanAPictureHas`, `SoundMix.DoesNotDecodeMoreOfAVoiceThanThereIsTimeFor`.

**Cost.** A frame that takes over 15 ms is shown a picture later, and a tile can be grey for a picture when the layout changes. A hostile stream can keep one core busy.

**Not taken.** A budget of time on the one thread. A call into FFmpeg cannot be broken off, so one packet could still overrun it.

**Attacked.** ThreadSanitizer found no race in the recorder's own code, and three inside Fontconfig and GLib, whose locks it cannot see. Two holes were mended:
- Each of 49 H.264 streams could keep sixteen pictures of 4096 by 2304. Now a decoder has 32 MB of its own, and all share 1 GB more. Once that is gone, a camera that needs more is not recorded.
  `Decoder.ManyThatKeepHugePicturesShareOneStockOfMemoryAndLeaveUsualCamerasAlone`
- Behind a stalled disk, one source could fill the queue, and everybody's speech was then dropped. Now none may hold more than is left. `Handover.ThoseWhoSendTooMuchWhileTheDiskStallsLeaveRoomForTheOthers`

A second attack found that all of these dropped video without a word. Now `tidemesh record` says whose and why, once for each member and reason: `RecordingTest.SaysOnceWhoseVideoItDropsAndWhy`.

**Found by** the review of b8965d0, in its part on the record.
