# A removed member could pose as a host, and see and hear guests

**How it showed.** A node that was cut off from the order that removed it kept its guest, and took in any that came by its door, though they could reach an honest node.

**Cause.** Every node shows the same certificate, a greeting's key was only a claim, and a guest asked nobody else about its host.

**Fix.** A node signs the connection with its key. The guest asks every node that it has a line to about every other (`web/src/guest/witnesses.ts`), before it takes a host and twice a second after.
One voice against a node is enough if the orders bear it out, since a liar can name any number of doors of its own that speak for it. For the same reason the guest waits for the link's doors, and goes back to one every 20 s.
Witnesses go by the orders and not by whom they see, so the two sides of a cut do not accuse each other.

**Tests.** `page.guest_faults`, `page.guest_units`.

**Cost.** Two requests and two notices in the guests' protocol: the new page takes no older node for a host. Joining takes one more round trip, and up to 2 s where it took 1.2 s if a door of the link is dead.
Each guest opens one short connection every 20 s. The simulated guests do none of this, so the simulator's figures leave that load out.

**Attacked.** The first form of this went by the nodes' bare word, and [let one keep a guest out](bug-guest-slander.md). A door that was catching up said "cannot tell" and was then hung up on, so a poser
kept the guest until the next visit. Such a door now accuses by what it has, and the guest waits up to 2 s for it and keeps its line for 10 s.

A second attack found that a guest could miss the countersignature of a removal, and so go back to trusting a removed host. That is [mended](bug-guest-slander.md).

**Found by** the review of b8965d0, in its part on security, while reading the code. docs/security.md already admitted it.
