# Cameras stayed shed for half a minute after a downlink was back

**How it showed.** A viewer's line, a token bucket, dipped for 8 s or more. Its cameras froze for up to 33 s after that.

**Cause.** A bucket's burst passes for a line that has grown. Each mistake floods the line, so once misled the node believed no surge for 30 s, and then for up to 240 s.

**Fix.** Once misled, it no longer goes by bursts. It has the line padded to a fifth over its estimate until a short queue stands, and rests. If no queue comes, the line has grown (src/estimate/bucket_trial.h).

**Tests.** `outages/stays-shed`, `outages/middling-dip` and `outages/long-dip`, which each hold on seeds 1 to 5, and `Downlink.ABucketThatComesBack*`.

**Cost.** While such a line stays short, padding fills the quarter or more of it that was left free. It is flooded once, and not four times. Behind 700 and 1,500 kbit/s, a viewer missed
8 to 33 frames of speech in 43 s, where it had missed 50 to 141.

**Tried.**
- A wait that doubled from 3 to 24 s. After a dip of a minute it left freezes of 19 to 24 s, on five seeds of six.
- Looking every 2.5 s for good. That [cost a quarter of all speech](bug-flashing-cameras.md) on a line that stayed short.
- Three quick looks, and then the long waits. That mended only dips of up to 10 s.

**Found by** the review of b8965d0, in its part on outages.
