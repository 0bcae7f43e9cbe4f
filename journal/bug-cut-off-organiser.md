# An organiser who was cut off, or had an old disk, dismissed and replaced the link as if with `--now`

**How it showed.** The organiser's line was down. Its plain `dismiss` undid the deputy's lock, and its `new-link` sent a member to the waiting room. With an empty disk or an early backup, `new-link` sent everybody there.

**Cause.** A node begins to catch up only when its first link is back, so all through a cut it counted as caught up. And a log with no other visitor was taken for a meeting that nobody had ever joined.

**Fix.** Both orders are refused during a cut, and after a start that has found nobody. A half dismissal is not finished during a cut either.

**Tests.** `Doors.AnOrganiserWhoIsCutOffNeitherDismissesNorReplacesTheLinkUnlessItInsists`, `.NorDoesOneWhoseDiskShowsNobodyElse`. `Rolls.ThoseOfAnOlderLogStillCountAndPassIntoTheNext` now insists, since its chair is alone. The drawn meetings check it too.

**Cost.** A chair needs `--now` if its last companion has crashed, or if it has restarted before anybody came. [A host of guests alone](bug-guests-only-link.md) does not.

**Tried against the fix.** At first it also refused a chair who had seen everybody leave, or had removed them. That chair is now taken to be in touch, until it sleeps. If its line fails after that, it cannot tell.
Drawn seed 608 then found a chair with an old disk that had the orders, and was cut off before any visit came. It is refused too now.

**Found by** a tester of the core, and the old disk by a tester of the operator's tools.
