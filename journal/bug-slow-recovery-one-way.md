# After the busiest relays are cut one way, some viewers recover late (open)

**How it shows.** In a run of 30 real nodes, one busy relay went mute and the other deaf. From 2 to 3.3 s later, two thin viewers in their region missed 7 and 8 of 60 frames of one camera. The promise is 98% again within 2 s.

**Cause.** Not traced. No fix has been tried for it.

**Test.** `known.slow-recovery-one-way` plays the same seed, with `TIDEMESH_QUIET_CORES=1`.

**Found by** the outside check of the promises, at b8965d0 and again at c352d88.
