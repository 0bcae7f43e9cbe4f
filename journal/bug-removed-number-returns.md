# A removed caller's number got back in

**How it showed.** It did so if the caller had hung up just before the order or during a cut, if it made two calls at once, or if the bridge was restarted.

**Cause.** A number was barred only if its call saw the removal. The bar was in memory, and was out of the table while the next call lasted.

**Fix.** The bridge notes every call's id under a mark of its number, on the disk (`CallerBook`). The node tells it who is removed, now and at each change. A call is refused or ended if an earlier one from its number is removed. Somebody who was on another line when it began does not count as earlier, outside a break, since an office's lines share a number. At first only those who were already in were spared, and a tester of the fix had a colleague hung up on who had waited at the door with the removed one.

**Not taken.** Keys that follow from the number would need no file, but a forged number could then pass for somebody who was admitted.

**Tests.** `Calls.FromANumberStayOut...`, `Calls.OfOthersGoOn...`, `PeopleOfAClient.LearnOfOrders...`, `feeds.BridgeCalls`.

**Cost.** A file of 49 bytes a call, for the last 8,192 and all that were removed. Whoever has that file and the link can test guesses at the numbers. One more request and notice.

**Found by** the testers of the connectors and of the guards.
