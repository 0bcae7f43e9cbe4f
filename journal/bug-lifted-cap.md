# A node whose low cap was lifted stayed at that rate for minutes

**How it showed.** `page.screen` failed now and then: after a cap of 100 kbit/s was lifted, the screen did not come back in 120 s. On a busy machine the node then reckoned its line at 130 kbit/s, and kept its video stopped.

**Cause.** Under a cap, probes show only that the line carries a little more than the cap. That figure stayed when the cap went. A probe that could show more would overfill a second of the supposed line, and after its first seconds a node risks that only every 30 to 120 s. One such round can fail.

**Fix.** Unless the line has been found slower than the cap, a node whose cap is lifted starts as a new one with no cap does: from 3.5 Mbit/s, and with 8 s in which to probe freely.

**Test.** `UplinkCapacity.WhenALowCapIsLifted...`. `page.screen` is unchanged.

**Cost.** A line that is slower than 3.5 Mbit/s is overrun for a moment, as at a start.

**Found by** the CI, on a busy machine.
