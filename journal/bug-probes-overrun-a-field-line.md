# Probes overran a satellite line again and again

**Found by** shaking `call.field-line`: on 2 of 25 timings the line was offered up to 39% too much, after its 10 s.

**Cause.** A probe of under 10 kB counted as harmless, but it takes over half a second at 128 kbit/s. One that brought too few reports was sent again at once, and as long: nine times in 8 s.

**Fix.** With no cap and no measurement, a probe that is lost is followed by one a quarter as long. Once the time for finding the line is over, the probes of one second must be harmless together.

**Test.** `call.caps/field-line-probes`, which plays 25 timings. Its downlink still passes 100% for a second on about 2 of those, by 0.5%.
