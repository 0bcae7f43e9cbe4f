# Answers exited 3 every Monday, even beside a relay

**Found by** a tester of [the fix for two who both missed a call](bug-both-missed-a-call.md), which caused it.

**How it showed.** After a weekend the organiser was first in, beside a relay that had run throughout. `chat` and `attendance` exited 3 until most of Friday's call were back.

**Cause.** Any break of over 30 hours was taken to have room for a call, and a relay was no witness, since it may have been cut off.

**Nothing proves that nobody met.** A relay that is alone receives nothing, cut off or not. So each rule that spares Monday passes a part in some history, and the choice is how much must go wrong first.

| whole with a second sound folder, after | passes a part if |
| --- | --- |
| any break through which a node has run | the relay is cut off for one ordinary call. That was the earlier bug. |
| any break that the meeting also made a week earlier | there is an extra call on a Saturday, with no fault at all |
| **such a break, if a node has run through it** | there is an extra call, and the relay is cut off for all of it. Overnight the first alone is enough. |

**Fix.** The last row, in `Continuity::has_witnesses`. The node must not have slept, nor have lost anybody without a goodbye as the break began. It then calls itself up to date, and the others take its word as before. Open votes still need most to be back, since a close is final.

**Tests.** `AWeekend.RaisesNoDoubt*` failed without the fix. Three more show that a sleep, a cut at the start, or room for a usual call still give exit 3. They run in virtual time only: on real nodes a leap of the clock is a sleep.

**Left.** With no such node, in a meeting's first week, and where calls are over a week apart, answers exit 3 until most are back. Two who come first hold the same bytes whether the other three have met or not. `known.weekend`
