# A removal waited behind a crowd's questions at a thin door

**How it showed.** Sixty joined at once through three doors of 600 kbit/s, one of them the organiser's, who removed somebody 3 or 5 s later. In 7 runs of 12 a newcomer served without knowing of it for longer than the 2 s that are promised, once 10 s afterwards.
With no [lapsing of claims](bug-crowd-at-a-thin-door.md) it was 4 of 12, so that is not the cause.

**Cause.** Those that were traced had links to doors alone. The removal waited its turn in the mesh's queue, and summaries that were written before it still left after it.

**Fix.** Urgent orders go first in the mesh's queue too. A node that passes on a barrier drops the summaries and comparisons that still wait in the meeting's queue. Of ten such runs, nine then took under 1 s, and one 3.5 s.

**Tests.** `Outbox.UrgentLettersGoFirstAndInOrderEvenWhenItIsFull` and `CatchUp.IsNotEndedByASummaryThatStillWaitedWhenItsSenderHeardOfARemoval`.

**Cost.** A question whose answer was dropped is asked again.

**Still open.** That one run, which was not traced: `known.removal-at-overrun-doors`. Sending the organiser's removal to all its links, and not only its partners, changed nothing.

**Found by** somebody during the round's mending. Who it was is not recorded.
