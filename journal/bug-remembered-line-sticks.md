# A thin line that was remembered kept a camera at its floor for good

**How it showed.** A host's line carried 300 kbit/s in one call, and 20 Mbit/s in the next. It waited 20 s for the others, and kept to 200 kbit/s from then on.

**Cause.** [A remembered figure](bug-line-forgotten.md) counted as sure, and as the best that the line had been. Once the first 8 s had passed, no probe long enough to refute it was allowed. Behind a shallow buffer no probe could measure the better line.

**Fix.** The cap counts as the best that the line has been. If probes outrun a figure that this run has not borne out, and cannot measure the line, the cap is believed and looked at as at any start.

**Test.** `UplinkCapacity.ARememberedThinLine*`.

**Cost.** A restarted node hopes for a better line as its last run did, with the same rare long probes.

**Found by** a tester of the media fixes.
