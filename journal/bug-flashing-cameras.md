# On a token bucket that stays short, shed cameras keep coming on for a moment

**How it shows.** `outages/long-dip`, with a dip that never ends, on seed 11: the viewer took its line for ample 10 times in 54 s. The camera that it kept missed 149 frames of 1,916.
With the wait from before [the mend of cameras that stayed shed](bug-stays-shed.md), it was once, and 41 of 1,918.

**Cause.** A bucket's burst passes for a line that has grown, and the node looks again 2.5 s after each mistake.

**Test.** `known.flashing-cameras`.

**Why that mend stays.** Without it, a viewer whose line is ample again sees nothing for half a minute or more, which breaks promise 3. This costs a viewer whose line is too short anyway, and the judge
found no promise broken on three seeds. Telling the two apart needs a probe that first empties the bucket, as the uplink's does. That was not built.
