# Somebody who was locked out saw and heard the meeting as a guest

**How it showed.** With only the link, a visitor worked out the runs that a host would give its guests, and took one that would come again. Once an honest guest was admitted
under the same run, the visitor was sent all media and the list of members, and was on nobody's list.

**Cause.** The host asked whether some admitted guest had that run, and not whether this key was admitted. It drew runs from a generator that was seeded with its own run, which every greeting tells.

**Fix.** All that a guest is granted goes through `Mesh::guest(run, key)`. Runs come from a `SecretSource`.

**Tests.** `AnyClaims.SomebodyWhoIsLockedOutGetsNothingUnderTheRunOfOneWhoIsIn` and `ClaimedRuns.AGuestsRunDoesNotFollowFromItsHosts`.

**Cost.** None.

**Attacked.** The reproducer passes, and reading found no other grant that goes by run alone.

**Found by** the review of b8965d0, in its part on security.
