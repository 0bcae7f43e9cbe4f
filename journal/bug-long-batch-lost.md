# Of a batch of sound, only the first 5 s reached another node

**How it showed.** Sound went to `publish` in batches of 6 or 10 s. Another node played 255 packets of each, and `watch` and `record` kept 15.3 s of 20.

**Cause.** A receiver held at most 256 frames of a stream at once.

**Fix.** It holds 512. The bound on their bytes is as it was. The tester's runs now play 900 of 900 and 1,500 of 1,500.

**Tests.** `ABatchOfSpeech.OfTenSecondsArrivesWhole`.

**Cost.** A cheat can make a receiver look through twice as many unchecked frames.

**Limits.** A batch still has to cross the network within the deadline. In virtual time, 500 packets that were handed over in one instant gave 264; the rest count as missed.

**Found by** a tester of [the fix for batches](bug-batched-sound-cut.md), with real processes.
