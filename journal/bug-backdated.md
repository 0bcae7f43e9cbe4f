# A source that backdated its frames got honest gateways shunned

**How it showed.** A client dated every other frame 2 ms before the last. Viewers that were still short of one of the two dropped their links to honest gateways for a minute.

**Cause.** A viewer took it that numbers rise with time, and blamed whoever had carried a claim that did not. Only the source decides that.

**Fix.** Such a claim is still dropped, but nobody is blamed for it. A node also never dates a frame of its own before the last, so that its client loses none.

**Tests.** `Forgery.NobodyIsShunnedForCarryingFramesThatTheirSourceBackdated` and `OwnTrack.NeverDatesAFrameBeforeTheLast`.

**Cost.** Whoever sends half a false frame under a far-off number is no longer barred for that alone. The claim is dropped as before.

**Attacked.** The reproducer passes. But a gateway now dropped a claim that it had passed on without turning wary, and whoever sent such claims was never stopped. Both are [mended](bug-two-frames-for-one-number.md).

**Found by** the review of b8965d0, in its part on the core.
