# A lock stranded those who came beyond a cut, once the members who saw them had gone

**How it showed.** A chair was cut off, and two people joined by way of two members, who then stopped. The chair locked the door. When the cut healed, the newcomers stayed out.

**Cause.** The chair [corrects its roll](bug-lock-strands.md) by a visit and a sighting. Only the newcomers held those, and nothing but orders and a ticket was taken from somebody who is shut out.

**Fix.** A node that is turned away shows its last visit, and a sighting of it by a member who is admitted. Members take those, and the chair judges them as before, now also while it is alone.
A visit is taken only if the log has no recent one by that key, or it has been [seen since its goodbye](bug-lock-on-second-visit.md). Otherwise somebody who had left could make up a second, and come back through the lock.

**Tests.** `UnseenMembers.StayInThoughTheChairKnowsNoneOfThem` and `AlsoIfThatChairReplacesTheLink`. The two about made-up visits guard the other side.

**Cost.** A node that was once seen in, and is now shut out, sends two entries every 3 s. Somebody who slipped in across a cut now shows in the attendance, even if its witness is gone.

**Limits.** One whom only other strangers have seen stays out until one of those is in: that is what made-up keys look like. Only the last visit is shown, so it fails if that began after the order. A chair that has restarted takes no such evidence until it has caught up with another member.

**Found by** the fixer of the first bug, while trying to break that fix.
