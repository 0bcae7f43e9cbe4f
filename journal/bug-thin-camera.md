# A slow camera on a phone took no deputy, and drowned

**How it showed.** A camera of 200 kbit/s on an uplink of 1.5 Mbit/s had 25% of its frames played, with no fault.

**Cause.** A source was weak below seven times its ceiling. But a slow camera's trunks cost nearly as much in parity, speech and control traffic as a usual one's.

**Fix.** A ceiling counts as 400 kbit/s at least. Over 99.7% is played on six seeds, at the full rate.

**Test.** `outages/thin-camera`.

**Cost.** Such a camera's frames make one more hop.

**Tried against the fix.** It was read, and nothing was found. No new scenario was played against it.

**Found by** the review of b8965d0, in its part on outages.
