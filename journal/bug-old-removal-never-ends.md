# Somebody who was removed under an old release was never again shown as admitted

**Found by** a tester of the operator's tools, in upgrades of real folders.

**How it showed.** A member was removed under 0.1.0 or 0.2.0, and admitted again, before the upgrade or after it. Every later visit had `admitted = no`, with exit 0.

**Cause.** `replaced_at` looked only at orders that name what they replace, so an old removal lasted for ever.

**Fix.** It goes by `replaces`, which knows both forms. Earlier builds kept only the latest two of a chair's old admissions. So where two follow the removal, another may have come at once, and no visit is marked.

**Tests.** `APastCall.AfterAnOldRemovalWasUndoneIsNotMarked` and `.NorIfThisReleaseUndidIt` failed before.

**Cost.** None in time or format.

## Old admissions that were renewed

The same tester found that the upgrade took the vouched name from all but the last two months of a regular. The ledger let go of an old order once two later ones stood, which suits who is in now, and not who was vouched for then.
It now keeps 64 admissions of one person by one chair: `APastCall.KeepsTheNameOfAnOldAdmissionThatWasOftenRenewed` failed before. What a folder has already let go of cannot come back.
Open: an old dismissal listed only the orders in force, so a deputy's admission that had been renewed by another is void, and [its names go](bug-void-close-opens-vote.md#three-more-from-a-dismissal).
