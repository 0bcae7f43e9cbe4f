# Cameras stay shed for half a minute after a downlink is back

**This is mended for dips of up to about 10 s, and open for longer ones.**

**How it showed.** A viewer's line, a token bucket, dipped for 8 s. Its cameras froze for 26 s after that.

**Cause.** A bucket's burst passes for a line that has grown. Once misled, the node believed no surge for 30 s, and then for up to 240 s.

**Fix.** The first three times that it is misled, it looks again after 2.5 s. Then it waits as it did before.

**Tests.** `outages/stays-shed`, which holds on seeds 1 to 8. `known.outages/middling-dip` shows what is left: after a dip of 20 s, freezes of up to 31 s.
`outages/long-dip` holds only because a look falls just after its dip ends; on three other seeds it froze for 33 s.

**Cost.** On a bucket that stays short, the line is flooded three more times in its first 16 s. A line with no bucket is not misled, and pays nothing.

**Tried.**
- A wait that doubled from 3 to 24 s. After a dip of a minute it left freezes of 19 to 24 s, on five seeds of six.
- Looking every 2.5 s for good. That ended the freezes after any dip, but [cost a quarter of all speech](bug-flashing-cameras.md) on a line that stayed short, so it was taken back.

**Not tried.** A probe that first empties the bucket, as the uplink's does, would tell the two cases apart without flooding the line.
