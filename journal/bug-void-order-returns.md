# A dismissed chair's void orders came into force once it was appointed again

**How it showed.** A deputy opened the door after its dismissal, across a cut. The only member who kept that order was killed. The deputy was appointed again, that member came back, and the door opened.

**Cause.** After a new appointment all orders count that are stamped after the dismissal, also those from before the appointment.

**Fix.** Each order names the appointment under which it was given: its term. After a dismissal, only orders of a later term count again. Guests check the same.
An order and an appointment that both have none go by the order's stamp, so old logs mean what they meant.

**What failed.** At first the organiser's node signed the dismissal again, just before the new appointment. An order by a clock that was ahead still returned. And that [undid orders](bug-appointed-twice.md) which should stand.

**Tests.** `Doors.WhatADismissedChairOrderedStaysVoidWhenItIsAppointedAgain` and the tests after it, and `guest_slander.test.ts` for guests. The drawn meetings check it too, whatever that chair's clock says.

**Cost.** A change of format: 7 more bytes in an appointment and in a deputy's order. Older programs cannot read those, so all members must upgrade together.
What a chair orders before it has heard of its dismissal is void, even if it has been appointed again by then.

**Not taken.** `Appointment::since` would also void the orders that stand, wherever the appointment arrives before the dismissal.

**Found by** a tester of the core.
