# False alarms after a lock, half a dismissal and a crash

**Found by** testers of the core, on real nodes, and the last by a drawn meeting.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After *Leave* and then a lock, every answer named that node as silent. | A run was sealed only as its process left, and nobody took anything from it by then. | A run that is shut out seals its *stint*, and offers that seal at the door. Members take only the pages that they await. If it is let in again, it opens the next stint. | `ALeaver.*` |
| With a page of a dismissal lost, a newcomer made every answer exit 1. | The newcomer refuses admissions that the others keep, and an echo counted only if the sums of the orders were equal. | That sum leaves those admissions out. | `ALostPage.OfADismissalLeavesAnswersWholeThoughANewcomerRefusesSomeOrders` |
| A node stayed silent though it was back with its folder. | Its visit had begun while it was out of touch, so its note had no date, which passed for an old copy's. | A visit is heard from its start. | `DrawnAnswers.AreWholeAfterARunThatBeganOutOfTouchHasCrashed` |

**Cost.** A field in *opened* and in a seal, and a letter now and then from a node that waits at the door.

**What failed.** At first a stint's seal counted until the next opening came. A tester had a node let in and cut off at once, and its ballot was lacking with exit 0. The seal now counts only while the orders keep that node out. So if the door opens again after that laptop was shut, it is named as silent; one that is stopped offers its last seal at the door.

**Not built.** To seal at *Leave* would also cover a laptop that is then shut. But that node still seats guests, and beyond a cut their ballots would be lacking with exit 0.
