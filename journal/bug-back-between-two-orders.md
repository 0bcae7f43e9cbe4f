# Somebody who left and came back between two orders, beyond a cut, was put out

**How it showed.** Somebody came beyond a cut, and the chair turned on the waiting room. They left and came back, and the chair locked the door. Once the cut healed they were out. With no cut they would have been on both rolls.

**Cause.** The first visit had ended by the second order, and the second had begun after the first.

**Fix.** A visit that ended after the first order still counts if its owner was back for each later one. That takes a visit and a new sighting, as it takes two clocks elsewhere. The dates of those orders come from [their datings](bug-lock-outlives-chair.md), so they outlast a restart.

**Tests.** `LeftBeyondACut.*`. The last three guard the other side.

**Cost.** None that was seen. After more than 16 orders in a row such a person stays out, and so they do if the order had to be given again for a wrong date.

**Found by** the fixer of [the bug before it](bug-lock-on-those-who-are-back.md).
