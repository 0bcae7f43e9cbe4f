# A removed member could pose as a host, and see and hear guests

**How it showed.** A node that was cut off from the order that removed it kept its guest, and took in any that came by its door, though they could reach an honest node.

**Cause.** Every node shows the same certificate, a greeting's key was only a claim, and a guest asked nobody else about its host.

**Fix.** A node signs the connection with its key. The guest asks every node that it has a line to about every other (`web/src/guest/witnesses.ts`), before it takes a host and twice a second after.
One voice against a node is enough, since a liar can name any number of doors of its own that speak for it. For the same reason the guest waits for the link's doors, and goes back to one every 20 s.
Only two of those can outweigh a voice. Witnesses go by the orders and not by whom they see, so the two sides of a cut do not accuse each other.

**Tests.** `page.guest_faults`, `page.guest_units`.

**Cost.** Two requests and two notices in the guests' protocol: the new page takes no older node for a host. Joining takes one more round trip, and up to 2 s where it took 1.2 s if a door of the link is dead.
Each guest opens one short connection every 20 s. The simulated guests do none of this, so the simulator's figures leave that load out.

**Still open.** The page cannot check orders, so it cannot tell which of two nodes that accuse each other is honest. It sends to neither. So a changed node can keep out a guest
for whom fewer than two of the link's doors answer: `known.guest-slander`. A node that has missed a host's admission can likewise draw a guest from it. Showing the guest the signed removal
would not do, since the liar can come with a new key. The page would have to work out who is admitted from all the orders, as a node does.
