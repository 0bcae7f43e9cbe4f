# One member that kept announcing itself took 1.7% of everybody's uplink

**How it showed.** The test of this asked for under 1%, and had been eased to 2% before its first commit.

**Cause.** Nodes passed on 20 changes a second from each member, for ever, to about 15 partners each.

**Fix.** They still take 20 at once, but then one in 150 ms. An honest member keeps to 10 at once, and then to the same pace. No format changed.

**Tests.** `HostileMember.AnnouncingItselfWithoutEndCostsTheOthersLittle` asks for 1% again. `AnHonestOneThatKeepsChangingIsStillUpToDateEverywhere` is new.

**Cost.** After ten changes in quick succession, such as of its microphone, a member's next can wait 150 ms, not 50.

**Found by** its fixer, on restoring a test that had been eased.
