# A dismissed chair's void orders came into force once it was appointed again

**How it showed.** A deputy opened the door after its dismissal, across a cut. The only member who kept that order was killed. The deputy was appointed again, that member came back, and the door opened.

**Cause.** After a new appointment all orders count that are stamped after the dismissal, also those from before the appointment.

**Fix.** The organiser's node signs the dismissal's pages again, stamped just before the new appointment. The rules of the log are as they were, so old logs mean what they meant.

**Tests.** `Doors.WhatADismissedChairOrderedStaysVoidWhenItIsAppointedAgain`. The drawn meetings check it too, where the clocks are right.

**Cost.** An organiser who is alone cannot appoint a former chair. If two holders of the key each appoint that chair, across a cut, the later one undoes the chair's orders in between, as a dismissal across a cut does (`known.appointed-twice`).

**Limits.** An order that is dated after the new appointment, by a clock that was ahead, still returns (`known.void-order-dated-ahead`). To mend that, each order would have to name its appointment. That has not been tried.

**Not taken.** `Appointment::since` would also void the orders that stand, wherever the appointment arrives before the dismissal.

**Found by** a tester of the core.
