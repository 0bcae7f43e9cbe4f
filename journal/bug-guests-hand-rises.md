# A guest's hand that a chair had lowered went up again

**How it showed.** Once some member's clock had been fast, a lowered hand rose again when the guest's host was paused.

**Cause.** At each new host the page signed its hand again with the next stamp. After a fast clock, stamps only count, so that soon overtook the lowering.

**Fix.** The page forgets a hand that it has seen lowered. For one that has not seen it, a lowering leaves room for 32 stamps.

**Test.** `page.guest_units`, `Guests.AHandThatWasLowered...`.

**Cost.** A hand that is raised within 32 ms of a lowering, before news of that has come, is lowered too.

**Found by** a tester of the clients.
