# A wrong wall clock could lengthen a deadline, and so make frames late

**How it showed.** A camera with 210 ms on its way out and 10 back, whose wall clock was 100 ms ahead, had 470 frames played late. Viewers behind a still queue of 170 ms, with clocks
85 ms behind, played 1,552. With clocks that were no witnesses, neither played any. Those are the very errors that a time daemon makes if it asks over such a path.

**Cause.** Witnesses took the place of all that is charged without them: for [a probe that could not tell](bug-inconclusive-probe.md), a remote source and a short route. They also stopped the probe's repeats.

**Fix.** The viewer takes the larger of that charge and what the wall clocks say (`relay/caution`). Probes are repeated whatever the clocks.

**Tests.** `FalseWitnesses.*` in `tests/chaos`.

**Cost.** Right clocks no longer spare anybody those charges. A source with no peer within 190 ms there and back needs a longer deadline, and `status` says so. Promise 3 does not cover it.
A viewer behind a download, among weak uplinks, may play nothing while it lasts: of five pairs in that test, one is served where two were.

**Found by** a reviewer who attacked the fix of [late frames on lopsided paths](bug-late-on-lopsided-paths.md).
