# A guest's frame could be late just as its last mile grew shorter

**Found by** `chaos --guests`, seed 22326, with a margin of -0.9 ms. Later timings no longer showed it.

**Cause.** The host says how long each way takes at least, and the page believes that of any round trip that is long enough. One way can shorten while the other holds a queue, or after the ping has passed it.
The page then moved its bound on the host's clock by that much, and kept it as its best.

**Fix.** Clocks cannot jump. A way that would take one bound past the other is not believed, and that round trip gives only the proof (`web/src/node/clock.ts`, and the simulated guest).

**Test.** "a way that shortens unseen, while the other holds a queue" in `web/test/units.test.ts`. No real browser was put behind such a path.
