# A lock in a partition put out for good those who came beyond it, if its chair then left (partly open)

**How it showed.** Somebody joined beside the organiser. A deputy beyond a cut locked the door, or replaced the link, and left. When the cut healed, the newcomer was out.

**Cause.** Only the node that had signed a roll corrected it.

**Fix.** Another chair corrects it too (`stranded.cpp`), by [the same rule](bug-lock-on-those-who-are-back.md) and on stricter evidence: a chair's sighting and the visit, both dated before the order as they stand. It keeps nothing but the log, so a restart loses nothing.
A roll does not tell since when the door has been closed, and an order that is overruled goes no further. So each such order now comes with a dating that names the one before (`closings.h`). Without it, somebody who came between a waiting room and a lock would get in.
The first chair takes that page for a correction, and goes on with its own.

**Tests.** `TwoChairs.*`, of which half guard against letting somebody in. The drawn meetings' judge now knows a page that another chair has corrected, and reports one that adds somebody who came after the order.

**Cost.** One more entry of about 130 bytes for each order. It is of a kind that older programs pass on and ignore. Those beyond the cut are out for 10 to 15 s as it heals, since the goodbyes that the first chair went by come after its order.

**Limits.**

- Somebody whom no chair saw stays out (`known.lock-outlives-chair`). The first chair stops believing a member once it has heard that one out, and only it knows whom it had. Another chair would have to believe a sighting that was dated back, and so let any member bring a stranger through any lock.
- So does one whose visit has a goodbye, for a door: a fast clock dates a goodbye after an order that it preceded. And so do all if no other clock bore out the order's date.
- So do one who has crashed or restarted, and a guest, for a door: [their goodbye may be beyond a cut](bug-leaver-added-by-another-chair.md).
- The corrected page outlasts a dismissal of the first chair that would have made the order void. So a deputy corrects another deputy's roll only while linked to the organiser. A second holder who imported the key cannot be told from a deputy. If it dismisses the first chair beyond yet another cut, that lock or link stands.
- If two chairs correct one page while they cannot hear each other, one version wins. Those who were added are added again, but a ghost that was struck off may be back on.

**Found by** a tester of the core, with real processes.
