# Two members who left together each counted on the other to keep an order

**How it showed.** In virtual time, a chair gave an order that one of two members missed. The chair and the other member left at the same moment, both with success, and the one who stayed never got it.
A chair also left on the word of a single member. And a node that was already leaving took new orders, for which it did not wait.

**Cause.** `OrderCustody` asked only whether somebody who is present holds each order, and not whether that one stays.

**Fix.** While a member within reach may lack the latest orders, `Parting` keeps the node until two members who are not leaving have shown the same orders. It makes do with one after 3 s without progress.
Its questions open comparisons, which bring the orders to those who lack them. A node that is leaving refuses orders.

**Tests.** `Leaving.TwoWhoLeaveTogether...`, `Leaving.OneMembersWordIsNotEnough...`, `Leaving.ANodeTakesNoOrder...`; `Leaving.AllAtOnceJustAfterAnOrder...` guards the cost.

**Cost.** Leaving within 1.5 s of an order, or while a member lacks one, takes a round trip longer, and up to 5 s if a member has just dropped out. One value of a summary's question has a new meaning.

**Limits.** A member who lies about its disk is still believed if it is the only one that can be reached. No answer can prove that an order will be passed on.

**Found by** a reviewer who attacked the fix of [orders that were left behind](bug-orders-left-behind.md).
