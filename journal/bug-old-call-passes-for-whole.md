# After an upgrade, a part of the last call passed for the whole

**Found by** a tester of the operator's tools, on real processes of 0.1.0 and 0.2.0, 7 times of 7.

**How it showed.** Two of six left the last call on the old release early. All upgraded, and those two were first in the next day. `chat` lacked a message that had been `sent`, and exited 0. So it did when they had missed a whole call, after a break of 48 hours.

**Cause.** An old visit gave the book of runs only a sign of life. One with no end opened no run, and none showed that there had been a call, so there was never a break.

**Fix.** A visit of the last old call that has neither a goodbye nor a witness is a silent run, until its end comes, or its node is back. Old visits date the calls as new ones do.

**The other side.** Guests signed their own visits then, and never come back as nodes. A guest's stays open if the last node goes first, and guests would have outnumbered the members who must be back after a long break.
In 0.2.0 a guest's run begins as its host's does, so it ends with that host's. Towards the majority count only those who have signed a goodbye or a departure, which no guest did.

**Tests.** `AnOldCall.*`.

**Cost.** Nothing ties a guest of 0.1.0 to its host. If one outlasted every node in the last old call, answers exit 3 and name it through the first new call, unless a chair removes it.

**Later.** A tester of the fix showed the same after a call of 7 hours, and where the two had met once more on the old release: an open visit's only sign is its arrival. It is now taken to have lasted up to 12 hours, and counts if it began within 30 hours of the last old call, or is a known member's. An older one is written off as any silent run is. `AnOldCall.NorIf*`
