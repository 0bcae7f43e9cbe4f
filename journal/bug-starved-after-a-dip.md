# A camera goes on losing frames for half a minute after its uplink is back

**Found by** a tester of the core, on real processes. **It is open.**

**How it shows.** An uplink falls to 250 or 300 kbit/s for 9 to 15 s. In 7 of 12 runs its node kept that figure until 40 s after the fall, and all viewers missed 5 to 85% of its camera on a whole line.

**Cause.** A probe is padded to use up the line's bucket, and the camera and speech leave no room for that in any second. So it waits for its next leave to overfill the line.
In three traced runs the line had no bucket. The node had taken it to have one of 29 to 61 kB while it was fast, presumably from a stall of the host. During the dip several probes met a queue from their first byte,
but `Bucket::on_knee` lowers a depth only when the whole of it has surely been saved up, which never happens under a full load.

**Test.** `known.starved-after-a-dip`, with a real bucket of 4 kB. It plays 27% of its frames.

**Tried.** A node whose line cannot carry one copy of its own camera sent less for a second, to fit in one probe of up to half a second. That mended the test, but not a bucket of 16 kB, and 5 of 8 real runs still stayed low.
It also cost frames on a line that stays low, so it was not kept:

| played in the 43 s from 12 s after the fall | 200 kbit/s | 300 | 400 |
| --- | --- | --- | --- |
| unchanged | 24% | 96.1% | 99.2% |
| room every 2.4 s or so, within 82% of a second | 4% | 55%, and one overrun | 99.3% |
| after 3 s and then ever more rarely, within 92% | 13% | 93.7% | 99.3% |

**To try next.** Let such probes refute the depth. An estimate that is a little too high makes a real bucket look the same, so it would take a second of sending less first, as above.
