# Equal downloads at two members made frames up to 65 ms late

All figures are simulated.

**How it showed.** `chaos --lines --seed 930358` had a margin of -66 ms. On slightly different timing it played 4,622 frames late. Four downloads begin there in mid-call, and each keeps 130 ms queued.

**Cause.** A link between two such members is slower both ways alike, which passes for a longer path. Such a link may not speak for its last mile until it has been [shown idle](standing-queues.md) at its new length.
But its vote from before the queues stood for up to a period more, and showed it idle at once. It then said that the line was empty, and other links' clocks took in half of the queue.

**Fix.** A link that has lengthened takes no verdict from a vote whose period had a lower floor.

**Test.** `Clocks.AreNotMovedByEqualQueuesAtTwoHosts`. Before the fix a clock there was 66 ms out, and admitted to 1.6. A meeting of 24 with two such downloads took the false verdict too, but played nothing late on twelve seeds.

**When most links lengthen alike,** they voted the line idle afresh. With such downloads at five members of six, 23 frames were late by up to 99 ms, 70 s after they began.
So a lengthened link takes no verdict from any vote while the node's other links see a queue of over a quarter of its rise. The test is `StillQueues.OfOneLengthAtMostMembersMakeNothingLate`.

**When every link lengthens,** none sees the queue, and a link that opened later took half of it for distance. A developer of the frames' path played that: two or four members begin downloads or uploads
on lines of 500 Mbit/s, which keep 66 ms queued, and two more join 25 or 75 s later. All eight such meetings played frames late, up to 11 of them, by up to 15 ms. At 300 Mbit/s none did.

The lengthened links were right about their own clocks, and about nothing else. Now each link keeps its length from when it last knew the line empty. The least by which all such links have grown may be a queue,
so it is charged to every link that has not known the line empty, and to guests' last hops, until a fresh probe passes. The charge outlasts the links that showed it.
Taking back the old probe's verdict would have been simpler, but charges the whole round trip to the old links too, whose frames are in time.

The test is `LongerPaths.ThatAreQueuesMakeNothingLateOnLinksThatOpenAfterwards`. Of 48 such meetings, at 300 to 700 Mbit/s and with members or guests coming late, none plays a frame late, and all frames are played.

**Its cost.** A node whose last mile really has lengthened probes again when it next opens a link: five probes more in one trial. Until they pass, half of the rise comes off that link's deadlines.
The probe has [its usual limit](standing-queues.md) on very fast lines.
