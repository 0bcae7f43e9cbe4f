# A camera's rate does not come to rest

**This is mended in part.**

**How it showed.** Promise 4 says that rates are steady from 10 s after a change. A target took room that had crept up in one step after 20 s, by up to 71% in `limits/untold-shrink`, and followed a limit that slid or wandered
for as long as it moved. It also took two seconds to undo a cut, and a camera with one and a half times the upload that it needs started at 238 kbit/s, not 400.

**Cause.** The [rule](target.md) always listened to its limit, and took the late step by design. A test asked for that step, and those that asked for more had been eased.

**Fix.** A target moves only in the 9 s after a sign of a change, and is a constant at rest. [docs/rates.md](../docs/rates.md) lists the signs. Room that creeps up within those 9 s is taken then. What comes later waits for the
next change: a step in the limit, a join, or a camera that starts or stops. A rise that ends a rest is taken at once. Only a meeting with under 1.45 times its demand makes a camera start low.

**Tests.** `limits/untold-shrink`, and `Camera.*`, `OneUplink.*` and `StartingRate.*`, among which the four eased ones are back as they were.
`Camera.LeavesRoomThatHasCreptUpUntilTheNextChangeAndThenTakesAllOfIt` replaces the one that asked for the late step.

**Cost.** In a meeting in which nothing at all changes, a rate stays where it came to rest. In `limits/untold-shrink` that can be the floor, under a limit of about 190 kbit/s.

**What is still open.** From inside, a limit that moves far by itself looks just like a change that nobody was told of. So a target still moves late, and breaks the promise, when:
- its limit falls by more than 13% of load and stays there. Not to follow would break promise 3. On thin uplinks a camera's own limit does that as its gateways come and go: `known.wandering-uplink`, `known.limits/restless`.
- full rate comes to fit with a tenth to spare, or 70% more than it has. Not to follow would leave a camera low for good after a line has come back by degrees.

Chaos hardly shows any of this, since few of its meetings are quiet for 10 s. With an earlier form of this rule, 3 of the seeds 7300001 to 7300200 were unsteady, as before, and 33 broke promise 3, for 32.
Of the 23 small ones among them that end below their ceiling, played for 65 s with their accidents struck out, 7 were unsteady, for 8.

**Tried.** A slow creep upwards cannot help: the promise bounds the distance from the mean of a stretch, however long that is, so all such moves together may come to 5%.

**Found by** the review of b8965d0, in its part on outages, and by the outside check of the promises. Some of it was known before.
