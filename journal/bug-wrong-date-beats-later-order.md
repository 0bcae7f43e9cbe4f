# One wrong date made later orders lose to earlier ones

**How it showed.** A deputy gave one order with its date a month ahead. Days later, with every clock right, the organiser removed somebody, was told that it was done, and lost to the deputy's earlier `admit`.

**Cause.** Each order was stamped after the newest of all orders. So for that month stamps only counted, and a chair who had missed some orders stamped below them.

**Fix.** An order is stamped after the orders that it overrules, and no others. A chair that gave orders before it had caught up looks at them again when it has. If one has lost to a stamp that lies in its own future,
one of the two clocks was wrong, and it gives the order again. An order stamped beyond any clock is not followed: the chair is told whom to dismiss.

**Tests.** `WrongDate.*` and `Dismissing.OneWildStampSpoilsNoLaterDismissal` in `test_meeting`.

**Cost.** None in the format. Two orders about one thing from the two sides of a cut are still ranked by their chairs' dates: neither chair saw the other's, and nothing else says which came first.
