# Appointing a former chair twice undid its orders in between

**How it showed.** Two holders of the organiser's key each appointed the same former chair, across a cut. The chair had locked the door in between. When the cut healed, the door was open.

**Cause.** The first fix for [void orders that returned](bug-void-order-returns.md) signed the old dismissal again with each appointment. The second holder's copy did not name the lock.

**Fix.** Nothing is signed again. An order names its appointment, and counts if that is later than the dismissal. An organiser who is alone can appoint a former chair once more.

**Test.** `Doors.TwoHoldersOfTheKeyWhoBothAppointItAgainUndoNothing`.

**Cost.** That fix's change of format.

**Found by** the fixer of the first bug, while trying to break that fix.
