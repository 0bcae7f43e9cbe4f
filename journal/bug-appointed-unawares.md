# A deputy who was dismissed and appointed again while away lost its next orders (partly open)

**How it showed.** The organiser dismissed a deputy who was away, and appointed it again. Later the deputy was first in, and locked the door. When the organiser came, the door was open. Nobody was told.

**Cause.** The order named the old [term](bug-void-order-returns.md), so the dismissal made it void.

**Fix.** `src/meeting/void_orders.cpp`. If a chair's own order becomes void, and is stamped after its new appointment, its node signs it again under the new term. It keeps its stamp, so it beats no later order.
At first that was only for a closed door and a new link. Now a removal comes back too, and so does every other order that lets nobody in, if the other chairs show that this node's clock is not ahead.
Whatever stays void is told to the chair who gave it: in the node's log, by `tidemesh chair` and on the page, also after a restart, until there is a new order on it. A chair who is only dismissed is told too.
A tester found that in a meeting of 60 the orders stayed void after a restart, since the deputy had no link to another chair. It now opens one to each, and asks for its date until one comes promptly. To ask only once failed: an answer that has waited in a queue makes its own clock look fast.

**Tests.** `AppointedUnawares.*`, `Doors.AChairWhoIsDismissedIsToldWhichOfItsOrdersAreVoid`, `Doors.AnOrderThatOnlyAFastClockPutsAfterTheNewAppointmentStaysVoid`, `page.incomplete`.

The drawn meetings knew only a door or a link when it was signed again, and so took five of 900 fresh seeds for wrong. They now know any such order, if it was truly given after that appointment.

**Cost.** The orders lapse for the moment between the two. A chair whose clock is ahead can bring back a lock from before the appointment, if it hears of both within 30 s.
So can one whose clock was ahead and has been put right, with an order that lets nobody in. No format has changed.

**Still open.** The orders are void until that chair's node is back. An open door or an admission has to be given again, and so has a title or a muting if the news comes with no other chair. `known.appointed-unawares` is expected to fail.

**No rule without dates can end that.** Take two meetings in which the deputy is cut off, gives one order and stops. In one it does so between the dismissal and the new appointment, by a fast clock. In the other it does so after both.
The order must [stay void](bug-void-order-returns.md) in the first and stand in the second. But the organiser signs the same in both, having seen neither, and the order has the same bytes. The last of the tests above and the known one are such a pair.

**Not taken.** An appointment that says "what I have not seen stands" gets the first meeting wrong. To confirm an order only once the organiser has it would leave a deputy unable to chair without the organiser.
A witness could vouch for the deputy's clock, but only one that had not restarted, and the countersignature would be a new format that the last version skips, which undoes the lock.

**Found by** a tester of the fixes to the meeting's record.
