# A deputy who was dismissed and appointed again while away lost its next orders (partly open)

**How it showed.** The organiser dismissed a deputy who was away, and appointed it again. Later the deputy was first in, and locked the door. When the organiser came, the door was open. Nobody was told.

**Cause.** The order named the old [term](bug-void-order-returns.md), so the dismissal made it void.

**Fix.** If a chair's own closed door or new link becomes void, and is stamped after its new appointment, its node signs it again under the new term. It keeps its stamp, so it beats no later order.

**Tests.** `AppointedUnawares.*`.

**Cost.** The door is open for the moment between the two. A chair whose clock is ahead can bring back a lock from before the appointment, if it hears of both within 30 s.

**Still open.** Its other orders are lost, but for removals, which witnesses keep. Only a date tells them from those that must stay void, and a fast clock would then open a door or admit somebody.
The lock is also void until that chair's node is back. `known.appointed-unawares` is expected to fail.

**Found by** a tester of the fixes to the meeting's record.
