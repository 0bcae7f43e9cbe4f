# A member who was first in made a link that named only the absent

**How it showed.** The next day a deputy started first and ran `tidemesh invite`. The link named yesterday's addresses of the others, and let nobody in.

**Cause.** Only a host put its own addresses first when it had no link.

**Fix.** Any node with no link puts its own first address first.

**Tests.** `ChairingTest.AMemberWhoIsFirstInCanInvite`.

**Cost.** Such a link has room for two remembered doors, not three.

**Found by** a tester of the operator's tools, with real processes.
