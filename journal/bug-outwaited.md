# A timer ended the wait for orders that a member really had

**How it showed.** In virtual time. A node whose one informed link lost its long letters served after 30 s without the lock on the door. So did one whose informed link went away. And when a partition healed, a node went on serving somebody who was shut out, for as long as the order took to come.

**Cause.** An honest member whose orders are lost sent the same bytes as a liar, so one of the two had to be misjudged. No exchange of questions can mend that: a liar can copy whatever part of it gets through.

**Fix.** The claim carries its own evidence. A chair signs a tally of its orders, which members keep, and send in one message with their summary. A node that it shows to lack an order waits with no timer. If that order shuts somebody out, a node that was serving stops.
A rogue chair can sign for orders that do not exist, and a member can keep real ones back. So after 30 s a chair who is held up may `remove`, and the organiser `dismiss --now`, which ends the claim.

**Tried against the fix.** The rogue chair let one real order through every 10 s, and the 30 s never ended. They now run whatever comes (`LostOrders.NorIfThatChairLetsATrickle...`).
A chair that was held up was told only to try again, and could not know whom to remove. The refusal now names that member. One who replays a tally could also come back under new keys, so `door locked --now` works after 30 s with no order.

**Tests.** `LostOrders.*`, and `CatchUp.WaitsForOneHonestMember...`. The other tests of `CatchUp` now mark their liars' claims as bare.

**Cost.** A new kind of entry and of message, so all members need this version. Each chair gossips an entry for each change of the orders, at most one a second after three.
The last of twelve newcomers to 600 at 3 Mbit/s waits 30.3 s, and 29.9 s if no tally is shown (simulated, the means of ten runs). It was 30.9 s while tallies also went to nodes that had no orders, and could not check them.
A node that has been shown a tally serves nobody until somebody gives it those orders. If their only holder has gone for good, that lasts until it meets a chair or two members who have caught up, or is restarted.

**Limits.** A claim is still bare, and given up after 30 s, if its member has no tally that shows it: no chair has run this version yet, the chair's last tally never reached it, or the node does not know that chair.
So it is if the node has a later order of its own in the same eighth as each one that it lacks, or later word on who chairs. `known.unbacked-claim` shows it.

**Found by** somebody during the round's mending. Who it was is not recorded.
