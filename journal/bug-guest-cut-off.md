# A guest stayed with a host that was cut off, under a green "Connected"

**How it showed.** The host lost the other members and still reached its guest, who played nothing for the 40 s of the test. With only the way from guest to host cut, nobody saw the guest for 5.6 s.

**Cause.** A guest left only a host that was silent, full or far, and took any message for an answer to its pings.

**Fix.** Only pongs and greetings count as answers. Each node tells its guests how much of the meeting it reaches (`src/guest/company.cpp`), from the share of its links that still answer.
A guest leaves a host that says it lacks company for one that reaches half as many again, and tries other doors, since its standby may be cut off too. A sender counts for five,
so that in an even split the guest goes where the cameras are. If there is nowhere better, the header says "Cut off from part of the meeting".

**Tests.** `SimulatedGuests.LeaveHostsThatAreCutOffAloneOrTogether`, `page.guest_units`, `page.guest_faults`.

**Cost.** One more notice in the guests' protocol. When much of a meeting dies at once, each guest opens up to twelve connections, and may move once for nothing.

**What failed.** Comparing nodes by their numbers alone. In a meeting that is filling up they differ by chance, and a node could have drawn guests by boasting.

**Attacked.** An isolated node's accusation could undo the move: see [the slander](bug-guest-slander.md). `page.guest_faults` now has that cut too. Cuts in large meetings were not tried.

**Found by** the review of b8965d0, in its part on the clients.
