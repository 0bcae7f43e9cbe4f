# The page misjudged whether anybody else was still in the meeting

**How it showed.** A member whose only company was a guest had his devices turned off after a minute. And somebody who was cut off together with a node that only relayed went back on the air with no click.

**Cause.** [The rule](bug-on-air-after-outage.md) counted links to members, not people.

**Fix.** `web/src/capture/company.ts`. Guests are company at any node. Losing all who have taken part counts as being out, whatever links are left.

**Test.** `page.company`.

**Cost.** Somebody who is left with only nodes that watch or relay, when the last person has gone, has their devices turned off once. People who are cut off together are still in a meeting with each other, and stay on.

**Still open.** If nobody else has taken part, one node on the same side of a cut passes for the meeting (`known.company-of-nodes`). Going by the share of nodes that are left would turn a speaker off when an audience leaves.

**What the fix broke.** A tester of it found that a page turned its devices off when the last other page left, though a room was still there by `tidemesh publish`. A member who sends a camera or a microphone now counts as a person. `page.company`

**Found by** a tester of the media fixes.
