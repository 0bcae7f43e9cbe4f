# One wrong date made later orders lose to earlier ones

**How it showed.** A deputy gave one order with its date a month ahead. Days later, with every clock right, the organiser removed somebody, was told that it was done, and lost to the deputy's earlier `admit`.

**Cause.** Each order was stamped after the newest of all orders. So for that month stamps only counted, and a chair who had missed some orders stamped below them.

**Fix.** An order is stamped after the orders that it overrules, and no others. Members tell each other their dates, and a chair whose own differs from most of theirs stamps by theirs.
A chair that gave orders before it had caught up looks at them again when it has. If one has lost to a stamp that lies in its own future,
one of the two clocks was wrong, and it gives the order again. An order stamped beyond any clock is not followed: the chair is told whom to dismiss.

**Tests.** `WrongDate.*` and `Dismissing.OneWildStampSpoilsNoLaterDismissal` in `test_meeting`.

**Cost.** Six bytes in each summary, which older nodes cannot read.

**A chair who has heard nobody** stamps by its own date, and a wrong one then beat another chair's later order. Now it writes a *dating* too: what its clock read, and which rivals it knew.
The chair who lost takes off the error that the other's clock still shows, and gives its order again if that is the later. One whose own clock was slow does the same, even after a restart. Tests: `WrongDate.OfAChairWhoHasHeardNoOther...`, `LoneOrders.*`.
It costs a new kind of entry, and the wrong order is in force until both chairs have met the members, and for up to 3 s more.

**Three more were found.** A chair whose own stamp lay in the future never gave its order again. So the earlier order won if two clocks were ahead, and on any subject that a wrong date had once touched, where stamps only count.
Such orders now have datings too, and are compared by them. And an order that had been found to be the later was undone as soon as its chair was away or set its clock. The chair who lost now notes its finding.
Tests: `LoneOrders.TheLatestOfThree...`, `.TheLaterWinsAfterAWrongDate...`, `.SoDoesThatOfTwo...`, `.OneThatWasFoundToBeTheLater...`. It costs a fourth state of a dating, and a dating for each order on such a subject.

**What cannot be known.** Let a chair order at noon with its clock 30 days ahead, or at two with it 30 days less two hours ahead, and then set it right. Both leave the same bytes everywhere, and another chair's order at one is the later in only one of them.
So when a stamp lies in the future and its clock no longer shows why, the order that removes, closes, mutes or bars wins, and `tidemesh chair` and the page tell the chairs to give the right one again.
Nothing shows that a clock was wrong if its date has passed by the time the two meet, or if it was slow and has been put right. One that has gone further wrong since is misread (`known.passed-wrong-date`). Members who lie together can still lend a chair a wrong date until they are removed.

**Tried against the fix.** Twenty made-up members moved a stamp by a month, though another chair was there. Now the rest only choose among the dates of chairs and of those vouched for, if any were heard (`WrongDate.OfManyMadeUpMembers...`). [Certificates](bug-certificates-by-wrong-date.md) went by a wrong date too.

**Tried, and failed,** before there were datings: to take the error that the other chair's clock still shows off its stamp, and give the order again if it then is the later. That passed the known case. But it undid a removal which that chair had since given again,
and 2 of 480 [drawn meetings](drawn-meetings.md) ended with an overruled order in force. An order that is given in company is never undone by one that its chair knew of.

**Found by** the review of b8965d0, in its part on the record.
