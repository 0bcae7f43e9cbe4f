# Later orders took `admitted: no` off a visit, or kept it from being set

**Found by** a tester of the core. Two of the ways were known.

**How it showed.** Somebody was served against a removal, and then admitted within five minutes, or made a chair. Or a stranger passed a lock, and its host came back after the door had been locked again, or never.

**Cause.** A visit that was taken up again hid when it had broken off. A first appointment bore no date. Only the host spoke of its badges, and only while the closing had its roll.

**Fix.** The attendance keeps the ends that a visit has had. The first appointment of somebody who was once removed is dated. For 31 days, a lock with no roll is judged by who had been there in the half day before it. A chair speaks for a host that has gone, while the closing is in force.

**Tests.** `APastCall.KeepsItsMark*`, `AHostApart.Marks*`, `AHostApart.ThatNeverHears*`.
