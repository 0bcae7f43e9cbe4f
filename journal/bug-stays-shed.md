# Cameras stayed shed for half a minute after a downlink was back

**How it showed.** A viewer's line, a token bucket, dipped for 8 s. Its cameras froze for 26 s after that.

**Cause.** A bucket's burst passes for a line that has grown. Once misled, the node believed no surge for 30 s, and then for up to 240 s.

**Fix.** It looks again after 2.5 s, however often it has been misled.

**Tests.** `outages/stays-shed` and `outages/long-dip`.

**Cost.** On a bucket that stays short, the shed cameras come on for a moment about every 4 s, and those that are kept lose some frames then. In three such runs of a minute the viewer
missed between 7% fewer and 0.2% more frames in all than before. A line with no bucket is not misled, and pays nothing.

**Tried.** A wait that doubled from 3 to 24 s. After a dip of a minute it left freezes of 19 to 24 s, on five seeds of six.

**Tried against the fix.** On a bucket that stays short, the camera that is kept [misses over three times as many frames](bug-flashing-cameras.md).
