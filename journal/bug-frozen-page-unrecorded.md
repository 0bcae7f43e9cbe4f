# A recording lacked a frozen page's speech, and exited 0

**Found by** a tester of the connectors, who paused a speaking member's browser for 8 s.

**Cause.** Silence sends nothing and takes no numbers, so a frozen page looked like a user who said nothing.

**Fix.** A page asks its node for the clock twice a second. After 2 s with no request from one whose microphone is on, the node skips as many numbers and sends a frame of silence, so every listener counts the gap. A hidden page's timers may run once a minute, so its microphone's sound drives that question too.

A tester of this fix showed the same with `tidemesh publish`, paused until the recording ended. It now gives the same signs of life. A program behind it that is paused still looks like a quiet feed.

**Not taken.** A request by which the page reports its gap. One that never wakes would report nothing.

**Tests.** `ARecorderAmongThree.FailsIfAPageFreezes...`, `.OrIfAFeedsProgram...` and `.ButNotIf...`.

**Cost.** Such a freeze is a loss even if its user said nothing. One of under 2 s is not noticed.
