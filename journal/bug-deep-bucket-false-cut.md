# After a needless cut, the probes that find a line again overfill its deep bucket

**This is [mended in part](bug-needless-overfill.md):** the cut is still made, but the probes mostly keep within what the line was. What follows is from before that.

**How it shows.** In `chaos --lines` seeds 12000185 and 12000063, a member whose line never changed offers up to three times its rate for a second or two.

**Cause.** A delay of 40 to 60 ms comes and goes while the node sends far less than its line carries. In the first seed it is a last mile that is longer for 2 s. The delay ends during the drain, so it passes for the node's own queue,
and the estimate falls to that small load. The node takes that for a change, which allows its probes to overfill the line. They double until they have emptied a bucket of 200 KB or more, which is about a second of that line.

**Test.** `known.limits/deep-bucket-false-cut`, which is the first seed.

**Tried.** No mend. Once the cut is made, [no probe that keeps within the line](bug-overrun-lines.md#what-cannot-be-mended) can tell that it was needless, and staying low for good is worse.
A mend must avoid the cut: a queue cannot be the node's own while its bucket should be full, unless the line really has shrunk.

**Found by** a fixer, among fresh seeds of `chaos --lines`.
