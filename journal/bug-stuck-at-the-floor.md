# An uplink that was once taken for 83 kbit/s stayed so for good

**How it showed.** With real processes on an overloaded machine, a camera on a 30 Mbit/s line fell to a capacity of 64 kbit/s and 4 links of 29, and was still so 35 s later.
In virtual time, a token bucket that dips to 83 kbit/s for 4 s does the same.

**Cause.** Behind a bucket, a probe waits for room in the last second, by the estimate. Control traffic alone fills so low an estimate, so there never is any. A probe could go anyway if the line had been
measured as better, but one with a cap has not been measured. A first probe would even show 30 Mbit/s, and the second, which must bear it out, never left.

**Fix.** Room is judged by what the round's latest good probe has shown. Under 150 kbit/s, a round that has waited 3.5 s goes ahead without room, and may have twice as many probes.

**Tests.** `outages/floor`, `outages/deep-floor` and `outages/deep-floor-long-round`.

**Cost.** A bucket that really stays under 150 kbit/s is overfilled by those probes: 12 to 14 breaches of its rate on each of three seeds, against 0, 5 and 0 with the first rule alone
(`known.outages/starved-bucket`). Nothing behind a bucket can be seen without emptying it, and a good line that is lost for good is worse.

**Still open.** If a round ends unconfirmed behind a deep bucket, the next waits for that bucket to fill at the low estimate, 12 s a step in one run. Why the real line was first cut so far was not traced. After a dip of 8 s the camera comes back, but its owner still plays under 98% of others' frames.

**Tried.** The first rule alone left the camera off on two seeds of three behind a bucket of 16 kB. So did waiting 3.5 s before each probe of a round.
