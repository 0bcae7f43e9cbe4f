# A founder's invitation, or a member's disk, named no door that worked

**How it showed.** In `lines/cold` everybody starts within 0.35 s, and nothing was played. And when all public members had died, a member behind a NAT that restarted never got back in, on 2 seeds of 14.

**Cause.** A founder that had links, but had not yet been told where it was seen, handed out only its inside address. A disk named only open members.

**Fix.** With no better door, an invitation names where the node is seen and those that have just linked to it. A disk also keeps four linked members behind cones, whose NATs let this node in
for a while (`Node::way_back`).

**Tests.** `lines/cold` and `outages/cone-restart`.

**Cost.** Four of the 24 stored doors. They are of no use once those NATs have forgotten the node, which can take as little as 30 s.

**Tried against the fix.** A sole door that took itself for a cone still named itself, and let in 4, 12 and 40 members behind cones.

**Found by** earlier work on [real lines](real-lines-days.md). The review of b8965d0 traced it, in its part on outages.
