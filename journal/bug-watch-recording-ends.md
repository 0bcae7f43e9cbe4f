# `watch | ffmpeg` ended for good at a gap of 12 s

**How it showed.** The source was cut off or muted for 12 s. Both programs exited 0, and `watch` said nothing.

**Cause.** ffmpeg gives up after 10 s with no packet, and RTCP went out only with a frame.

**Fix.** It goes out each second. `watch` also tells of breaks and missed speech, and fails if its receiver gave up while `watch` itself was paused. Likewise `publish --ivf` now fails if every frame was refused.

**Tests.** `AReceiverOfRtp.*`, `Publisher.FailsIf...`.

**Cost.** None.

**Found by** a tester of the connectors.
