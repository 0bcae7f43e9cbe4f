# `tidemesh publish` dated frames by a clock of its own

**How it showed.** By reading. Once [the host clock was unslewed](bug-slewed-clock.md), `publish` still put it in `handed_at`, which is on the API's clock. The two part by all that a time daemon
corrects while the command runs: at 20 ppm, 72 ms an hour. Frames would then seem ever older, until none was played, or ever younger.

**Fix.** It reads its client's clock. No other command gives the node a time.

**Test.** `CallTest.PublishDatesAFrameByTheClockOfTheApi`.

**Cost.** None.

**Found by** somebody who read the code during the round's mending. Who it was is not recorded.
