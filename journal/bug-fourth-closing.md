# From the fourth closing on, those who were in were put out

**Found by** a tester of the record, and apart from that by a tester of media, on real processes.

**How it showed.** At a meeting's fourth new link or closed door, 4 of 7 members and 100 to 150 of 150 guests went to the waiting room, and their pages turned their devices off. If the chair crashed just then, they stayed out.

**Cause.** The first roll was let go as soon as the fourth closing came, ahead of that one's roll. A later roll stood in only if the live roll had the key too, and a live page that was missing was read as "not in". That doubt was not `roll_missing`, so no grace applied. Three readers each had their own idea of a missing page.

**Fix.** `Mentions` is the one place that reads rolls, and says whether a page is held, missing or let go.

- A roll goes only when three *whole* rolls have followed it.
- For a missing page the roll before stands in, then a late badge, then a later roll.
- Whatever else is in doubt, the doubt is `roll_missing` if the key's page is missing, or that of its badge's issuer.
- The grace had ended after 10 s. For somebody with a badge that a wrong clock may have dated, it now lasts until the page comes or a chair signs that it is lost.
- The same mistake was in amendments, by reading: the page that hears an issuer out could come ahead of those that keep its people in. It now names them.

**Tests.** `ManyClosings.PutNobodyOutThoughEachRollIsLate` and `.NoTimerPutsOutOne...`. Both fail without the fix.

**Cost.** Rolls are kept longer while pages are missing. A stranger whom a node was serving beyond a cut, and whose badge no stopwatch has withdrawn, is served by that node for as long as its page is awaited.
A node that starts meanwhile has served nobody, and so leaves those in doubt waiting.

**What failed.** A node that is back from a cut first gave the grace to all whom it listed. It then served somebody who had left meanwhile (`LostOrders.AreObeyedOnceAPartitionHasHealed`). Now it gives it only to itself and its guests.
