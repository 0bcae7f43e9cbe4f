# A node that knew it lacked orders served after 30 s

**Found by** a review of the known issues, by reading. A test asserted it.

**How it showed.** In virtual time. A node was told of orders, and their letters were lost or their holder went away. After 30 s it served whoever those shut out. It also told others that it had caught up, so two such nodes made a newcomer drop a true claim.

**Cause.** "Gave up" and "caught up" were one flag. A claim was forgotten with its maker.

**Fix.** A claim holds the node until the orders come, witnesses gainsay it, or the node's own chair removes, dismisses or locks. It outlasts its maker, and holds up those with the same orders too. Only a chair gainsays a chair. There is no giving up, so there is no such witness.
Claims to more badges still lapse: anybody can make those up, and a node serves without them.

**Tests.** `LostOrders.*` again demand that the node waits, as they did in 0.2.0. `AnEmptyClaim.*` replace the test that asserted giving up. All fail without the fix.

**Cost.** One liar can hold up nodes that reach no witness, as when all start together, until a chair acts. So can an honest member who crashes as its orders are being fetched, until it is back. A node that witnesses let through, or that is already serving, is not affected.

**What failed.** The claim of somebody who is shut out was first dropped when it went. But the claimant itself can seem shut out for want of the page that it claims.

**Left.** A node whose links are all as ignorant as itself cannot know. Nothing that it receives differs from a meeting in which no order was given. To wait for a chair would end every call that has none at a node.
