# On a token bucket that stayed short, shed cameras kept coming on, and speech was lost

**How it showed.** With real nodes, a viewer behind a shaper of 700 kbit/s played 62 to 89% of speech for as long as it was watched (`promises/probes.py thin-downlink`).
In the simulator a viewer took its line for ample 10 times in 54 s, and the camera that it kept missed 149 frames of 1,916, where it had missed 41.

**Cause.** The first [mend of cameras that stayed shed](bug-stays-shed.md) looked for room again 2.5 s after each mistake. A bucket's burst always passes for room, and each mistake floods the line.

**Fix.** Only the first three mistakes in a row get so quick a second look. That viewer now plays all speech from 16 s after its line shrinks, but for one second in which it looks again after half a minute.

**Test.** `estimate.Downlink.ABucketThatStaysShortIsSeldomOverfilled`.

**Cost.** After a dip of more than about 10 s, cameras again stayed shed for half a minute or more. [A trial by padding](bug-stays-shed.md) has since replaced the quick looks, and ended that.

**Tried against the fix.** It was read by somebody who did not write it, who found no fault and ran nothing new.

**Found by** [the check of the promises at 9466a86](promises-check.md).
