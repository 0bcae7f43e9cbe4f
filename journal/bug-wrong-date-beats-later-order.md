# One wrong date made later orders lose to earlier ones

**How it showed.** A deputy gave one order with its date a month ahead. Days later, with every clock right, the organiser removed somebody, was told that it was done, and lost to the deputy's earlier `admit`.

**Cause.** Each order was stamped after the newest of all orders. So for that month stamps only counted, and a chair who had missed some orders stamped below them.

**Fix.** An order is stamped after the orders that it overrules, and no others. Members tell each other their dates, and a chair whose own differs from most of theirs stamps by theirs.
A chair that gave orders before it had caught up looks at them again when it has. If one has lost to a stamp that lies in its own future,
one of the two clocks was wrong, and it gives the order again. An order stamped beyond any clock is not followed: the chair is told whom to dismiss.

**Tests.** `WrongDate.*` and `Dismissing.OneWildStampSpoilsNoLaterDismissal` in `test_meeting`.

**Cost.** Six bytes in each summary, which older nodes cannot read.

**Still open.** A chair with a wrong date that has heard fewer than two right ones stamps by its own, and members who lie together can lend it a wrong one until they are removed. If another chair then orders the opposite without having seen that, and is restarted before it hears of it, the wrong date wins.
Neither saw the other's order, and nothing is left that says which came first. `known.lone-wrong-date` shows it.

**Tried against the fix.** Twenty made-up members moved a stamp by a month, though another chair was there. Now the rest only choose among the dates of chairs and of those vouched for, if any were heard (`WrongDate.OfManyMadeUpMembers...`). [Certificates](bug-certificates-by-wrong-date.md) went by a wrong date too.

**Tried, and failed,** for what is open: to take the error that the other chair's clock still shows off its stamp, and give the order again if it then is the later. That passed the known case. But it undid a removal which that chair had since given again,
and 2 of 480 [drawn meetings](drawn-meetings.md) ended with an overruled order in force. Once that clock has been set right, the two sequences leave the same bytes everywhere, so no rule can get both right.
