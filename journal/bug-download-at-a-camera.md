# A download at a camera stopped its direct copies

**How it showed.** `StandingQueues.OnTheWayBackCostNoFrames` failed on about one timing in thirty, with frames missed for a second or two.

**Cause.** A node whose downlink is short offers little of its uplink, since what it relays must first come down. This source watched nothing, so when the download overflowed its buffer, its downlink was measured at next to nothing.
The offer fell from 29 Mbit/s to 100 kbit/s. But a source budgets its own copies by that offer too, so all six viewers went through one relay, 35 ms longer. We first suspected the clock, whose doubt is 43 ms there, and that had not moved.

**Fix.** A camera's reserve of four copies is added to the limit. Of 150 timings none fails, where 5 did.

**What is left.** A source with more subscribers than that still sends through relays while its downlink is short.
