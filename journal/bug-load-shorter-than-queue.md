# A download that began just after a node started passed its load probe

**How it showed.** In `chaos --lines --seed 8100078` a viewer played frames 38 ms late. Its download began half a second after it had joined, and kept a still queue of 130 ms.

**Cause.** A load must last as long as the queue, or it raises that by less. Its length went by the lowest round trip ever seen, which was 18 ms, from before the download. The rise was then about 0.7 ms, which is within the tolerance.

**Fix** (`mesh/load_probe`). The length goes by the least of the present round trips too.

**Test.** `StandingQueues.NorIsALoadThatIsShorterThanTheQueue`. Its meeting had a margin of -63 ms on 4 of 6 seeds before, and a negative one on none of 10 after.

**Cost.** A probe behind a queue lasts longer, within the same limit as before.

**Found by** a seeded run of `chaos --lines`.
