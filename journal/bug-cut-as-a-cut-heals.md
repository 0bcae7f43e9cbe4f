# A camera is cut when relays that were cut off come back

**This is open.**

**How it showed.** Once with real nodes, in the outside case `faults` at c352d88. Three relays were cut off for 6 s. As they came back, one camera's target fell from 400 to 192 kbit/s, and was back within 8 s.
No pair played under 99.8%, and no node used over two thirds of its cap.

The simulator shows it too. On five seeds of seven a camera fell to between 293 and 342 kbit/s for 2 to 4 s. Each time that was just after a cut had healed, and never while it lasted.

**Cause.** Traced only in part, in one simulated run. Within 0.4 s of the healing the camera's own node became the gateway of nine streams, where it had relayed none. Its upload rose from 2.8 to 6.5 Mbit/s, of 11.5 that it could use.
No other node was near its cap, and no other camera was cut. Why that counts as a shortage was not traced. It may be akin to [the other needless cuts](bug-needless-cuts.md).

**Test.** `known.limits/cut-heals` has four such cuts, and asks for 399 kbit/s. It missed on its own run and on one shake of five, with 397 and 386. It is red under 375, or if a promise is broken.

**Tried.** No mend yet.

**Found by** the check of the promises. A reader of the tests reproduced it.
