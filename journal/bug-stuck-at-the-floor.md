# An uplink that was once taken for 83 kbit/s stayed so for good

**How it showed.** With real processes on an overloaded machine, a camera on a 30 Mbit/s line fell to a capacity of 64 kbit/s and 4 links of 29, and was still so 35 s later.
In virtual time, a token bucket that dips to 83 kbit/s for 4 s does the same.

**Cause.** Behind a bucket, a probe waits for room in the last second, by the estimate. Control traffic alone fills so low an estimate, so there never is any. A probe could go anyway if the line had been
measured as better, but one with a cap has not been measured. A first probe would even show 30 Mbit/s, and the second, which must bear it out, never left.

**Fix.** Room is judged by what the round's latest good probe has shown. Under 150 kbit/s, a round that has waited 3.5 s goes ahead without room, and may have twice as many probes.

**Tests.** `outages/floor`, `outages/deep-floor` and `outages/deep-floor-long-round`.

**Since replaced.** That overfilled a bucket that really stayed under 150 kbit/s every few seconds. A cap that was borne out now counts as a better line, and [one budget](bug-overrun-lines.md) holds for all probes.

**Still open.** The owner of so thin an uplink plays under 98% of others' frames (`known.outages/starved-bucket`). That was not traced.

**Tried.** The first rule alone left the camera off on two seeds of three behind a bucket of 16 kB. So did waiting 3.5 s before each probe of a round.

**Found by** a reviewer who attacked the fix of [the camera that stayed off](bug-stays-off.md).
