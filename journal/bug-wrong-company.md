# The page misjudged whether anybody else was still in the meeting

**How it showed.** A member whose only company was a guest had his devices turned off after a minute. And somebody who was cut off together with a node that only relayed went back on the air with no click.

**Cause.** [The rule](bug-on-air-after-outage.md) counted links to members, not people.

**Fix.** `web/src/capture/company.ts`. Guests are company at any node. Losing all who have taken part counts as being out, whatever links are left.

**Test.** `page.company`.

**Cost.** Somebody who is left with only nodes that watch or relay, when the last person has gone, has their devices turned off once. People who are cut off together are still in a meeting with each other, and stay on until the cut heals.

**A cut that is shared.** One node or person on the same side of a cut still passed for the meeting, and devices reached the rest when it healed. Going by the share that is left would turn a speaker off when an audience leaves.
So `web/src/capture/absences.ts` judges when somebody comes back after over a minute. If those who were lost with them, within 90 s, are at least as many as have stayed, the devices go off. It counts once all members, and once only people.
`page.company` and `page.on_air` test it. They replace `known.company-of-nodes`, which asked for a verdict while the others were still away.

**Its cost.** The page cannot tell a cut from leaving. So if half of a meeting leaves at once and one of them returns, those who stayed have their devices turned off once. The larger side of a cut stays on, on purpose: its people have been in the meeting, and on the air, all along, and otherwise any one who came back from a break would silence everybody. `page.company` holds it to that.
A node gives a member up some 15 to 25 s into a cut. At first the minute counted from then, and a tester found that cuts of 65 and 75 s left devices on. Now it counts from 25 s before, or from when that member's stream is unreachable. So a cut of some 50 s, or a leaving for 35 s, can count too. The page acts when it hears of the return, so a moment's frames can get out first.

**What the fix broke.** A tester of it found that a page turned its devices off when the last other page left, though a room was still there by `tidemesh publish`. A member who sends a camera or a microphone now counts as a person. `page.company`

**Found by** a tester of the media fixes.
