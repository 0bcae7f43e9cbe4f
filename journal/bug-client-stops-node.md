# A local client that wrote without a pause stopped the node

**How it showed.** One client turned its camera on and off as fast as it could for 4 s. In four runs of five, another waited over 3.9 s for the time.

**Cause.** Between turns, the loop served connections until none was ready. One that always had more never let it go. A guest over TCP is served in the same way.

**Fix.** It serves them for a millisecond, and then takes its turn. The longest wait in five runs was 5 ms.

**Test.** `NodeLoop.TakesItsTurnsThoughAConnectionNeverPauses`.

**Cost.** None.

**Attacked.** By reading both ways in which the loop waits. Nothing was found.

**Found by** the review of b8965d0, in its part on the core.
