# A camera stayed off for 30 s after its uplink was back

**How it showed.** The third time that a camera lost its uplink in one call, it came back 30 s after the line did.

**Cause.** The wait grew with each stop and was never reset. It is meant for room that lasts only while the camera has no viewers.

**Fix.** It is reset once the camera has had room for 5 s while sending, or the line has three times its ceiling to spare.

**Tests.** `Camera.ComesBackAsSoonAfterItsFourthStopAsAfterItsFirst` and `outages/stays-off`.

**Cost.** None seen.

A camera behind a token bucket could still stay low, because [its line was found late](bug-overrun-lines.md).

**Tried against the fix.** Its C++ test fails without it. A camera could still stay off for good, for [another reason](bug-stuck-at-the-floor.md).

**Found by** the review of b8965d0, in its part on outages.
