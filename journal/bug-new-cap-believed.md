# A cap was believed before the line had been looked at, or after it had been found too small

**How it showed.** In shaken runs of chaos seed 20051, a node had measured 643 kbit/s. Its cap was raised, and it offered 5.9 Mbit/s for two seconds. In `limits/restart-overrun`, a node sent 6 Mbit/s into a line of 2.1 before its first probe had left.

**Causes.** Any other cap, even a lower one, wiped out what had been measured. And the 3 Mbit/s that a node keeps to during its first look began only with the first probe.

**Fix.** A line that was measured under both caps keeps its figure. A new cap sets off probes at once, as a [remembered line](bug-line-forgotten.md) does. A node with a cap keeps to 3 Mbit/s from its start until it looks, for 1.5 s at most.

**What the fix broke.** A tester of it found that behind a token bucket such a node went on believing a dip for 30 s after it had been told of a wider line, with its camera off. The probes that could have shown more were held back, as they overfill the line.
A new cap now counts as a change, after which they are allowed. Its test is `outages/told-after-a-dip`, which failed on six seeds of six and now holds on them.

**Tests.** `UplinkCapacity.AnotherCapIsNotBelieved*`, `limits/restart-overrun`.

**Cost.** If the line has grown with the cap, the node uses it up to a second or two later. A node with a cap is no faster than one without in its first second.

**Found by** a fixer, in shaken runs of a known bug.
