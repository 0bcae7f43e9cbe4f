# A dismissal could be hidden from those whom it concerned

**How it showed.** In [drawn meetings](drawn-meetings.md). Somebody whom only a void order had let in was refused by everybody, and never learnt that it was removed or waiting. So it was with one who held an older dismissal, by which its removal was void.
And a chair who heard at one moment of its dismissal and of its new appointment was told that an order was safe, which that had made void.

**Cause.** An outsider is sent only the entries about itself, and its author's dismissal was not among them. A chair's node looked only at whether it was a chair now.

**Fix.** A node that refuses the grounds which another gives answers with the dismissal by which it does, at most every 3 s. A chair's node looks for any dismissal since its order.

**Tests.** `Dismissing.SomebodyWhomOnlyAVoidOrderLetInIsToldSo` and the two after it.

**Cost.** Such an outsider sees that dismissal's pages, which hold the first halves of members' keys, as a door's page does.

**Found by** a reviewer who attacked the fix of [dismissals](bug-dismissal-loses-orders.md), with [a seeded test](drawn-meetings.md).
