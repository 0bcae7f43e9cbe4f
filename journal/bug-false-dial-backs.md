# One member could misuse dial-backs to close every door

**How it showed.** Where firewalls let out only the usual port, one member told all the others that their [dial-backs](bug-false-open.md) had arrived. They then reported knocks that never left, and open members took themselves for cones.
Members who had moved behind such a firewall did the same with no liar. And a member that closed its link and asked for a dial-back in one datagram made a node read an address that was gone, and knock there.

**Cause.** Anybody's word that a knock had arrived was believed, and for good. The messages that followed a close were still handled.

**Fix.** A dial-back bears a token that has to be shown back. A move draws a new one, and forgets the old proof. Nothing in a datagram is read once its link has ended.

**Tests.** `HostileMember.ClosesNoDoorBySayingThatDialBacksArrived`, `.WhatItSaysAfterClosingItsLinkIsNotHeard` and `Moving.BehindAFirewallThatDropsDialBacksClosesNoDoor`.

**Cost.** The message that a knock has arrived is 8 bytes longer.

**Found by** somebody during the round's mending. Who it was is not recorded.

**Still open.** That first test failed once for another reason. As all restarted together, an open member behind a translated address had to speak to its only witness, and so presumed a cone, which no dial-back could overturn.
One of 400 such members did in 50 other runs. We tried asking fresh witnesses first. The test then passed, but only because that changed its timing: applied to that one member alone, it found none left to ask.
