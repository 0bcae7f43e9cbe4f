# Somebody who had left came through a lock by a wrong clock

**How it showed.** In two ways. Both need a member who had seen them, and who was away when the door was locked.

1. A member left by a clock that was ahead, came back with it right, and left again. The door was locked, and the chair added them to its roll.
2. A member left, and the door was locked. They came back beyond a cut, by a slow clock, and stayed in when it healed.

**Causes.** The sighting of their first visit counted as proof. 1. That visit seemed to end after the order. Since [a member who is back is a witness again](bug-left-between-locks.md), nothing else stopped it. 2. The second visit seemed to begin before the order.

**Fix.** A later goodbye ends a visit even if that has a goodbye of its own. And for each whom an order leaves off as gone, the chair notes the latest sighting that it holds. Only a later one shows that they were back. So a host now sights a guest who comes back, as reporters do a member.

**Tests.** `SeenBefore.*`, `AGuestsVisit.IsSightedThoughItHadComeAndLeftBefore`.

**Cost.** Somebody whose clock was slow by more than their first visit lasted is not sighted again. If they come back beyond a cut, a chair has to admit them.

**Found by** the fixer of [the opposite bug](bug-lock-on-those-who-are-back.md), while attacking the fix before it.
