# A removal waited behind a crowd's questions at a thin door

**How it showed.** Sixty joined at once through three doors of 600 kbit/s, one of them the organiser's, who removed somebody 3 or 5 s later. In 7 runs of 12 a newcomer served without knowing of it for longer than the 2 s that are promised, once 10 s afterwards.
With no [lapsing of claims](bug-crowd-at-a-thin-door.md) it was 4 of 12, so that is not the cause.

**Cause.** Those that were traced had links to doors alone. The removal waited its turn in the mesh's queue, and summaries that were written before it still left after it.

**Fix.** Urgent orders go first in the mesh's queue too. A node that passes on a barrier drops the summaries and comparisons that still wait in the meeting's queue. Of ten such runs, nine then took under 1 s, and one 3.5 s.

**Tests.** `Outbox.UrgentLettersGoFirstAndInOrderEvenWhenItIsFull` and `CatchUp.IsNotEndedByASummaryThatStillWaitedWhenItsSenderHeardOfARemoval`.

**Cost.** A question whose answer was dropped is asked again.

**That one run** had a like cause. Two of 28 more runs took over 3 s. In the one that was traced, a newcomer began to serve 2 s after the removal, without it: older answers had still waited in the mesh's own queue. It then needed over a second to fetch the removal, by a comparison of several letters.
Now a barrier recalls those letters from the mesh too. And for 10 s a node pushes its latest four removals again to whoever serves and shows other orders. That alone took the run from 3.3 to 2.7 s. With both, the two runs take 0.2 and 0.7 s.
The tests are `ACrowdAtOverrunDoors.*`. The cost is up to four small letters a second to each such member. Sending the organiser's removal to all its links had changed nothing.

**Found by** somebody during the round's mending. Who it was is not recorded.
