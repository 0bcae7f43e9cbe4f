# Equal downloads at two members made frames up to 65 ms late

All figures are simulated.

**How it showed.** `chaos --lines --seed 930358` had a margin of -66 ms. On slightly different timing it played 4,622 frames late. Four downloads begin there in mid-call, and each keeps 130 ms queued.

**Cause.** A link between two such members is slower both ways alike, which passes for a longer path. Such a link may not speak for its last mile until it has been [shown idle](standing-queues.md) at its new length.
But its vote from before the queues stood for up to a period more, and showed it idle at once. It then said that the line was empty, and other links' clocks took in half of the queue.

**Fix.** A link that has lengthened takes no verdict from a vote whose period had a lower floor.

**Test.** `Clocks.AreNotMovedByEqualQueuesAtTwoHosts`. Before the fix a clock there was 66 ms out, and admitted to 1.6. A meeting of 24 with two such downloads took the false verdict too, but played nothing late on twelve seeds.

**When most links lengthen alike,** they voted the line idle afresh. With such downloads at five members of six, 23 frames were late by up to 99 ms, 70 s after they began.
So a lengthened link takes no verdict from any vote while the node's other links see a queue of over a quarter of its rise. The test is `StillQueues.OfOneLengthAtMostMembersMakeNothingLate`.

**What is left.** If every link lengthens, none sees the queue. A link that opens later to a member without one may take half of it for distance. That was not played.
