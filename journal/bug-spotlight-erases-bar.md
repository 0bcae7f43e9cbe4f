# A spotlight erased the bar on a camera for good

**How it showed.** After `camera b barred`, `spotlight b` and `spotlight`, that camera played everywhere. Seed 11101 of the check of the promises showed it with a spotlight that lost to another chair's.

**Cause.** To spotlight a barred camera also signed an order that lifted the bar.

**Fix.** Nothing more is signed. A spotlight that is later than the bar lifts it for as long as it lasts. Each of the two orders is stamped after the other.

**Tests.** `Spotlighting.LiftsAnEarlierBarOnlyWhileItLasts`.

**Cost.** None.

**Found by** a tester of the core, with real processes.
