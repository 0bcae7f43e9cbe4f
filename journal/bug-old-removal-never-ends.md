# Somebody who was removed under an old release was never again shown as admitted

**Found by** a tester of the operator's tools, in upgrades of real folders.

**How it showed.** A member was removed under 0.1.0 or 0.2.0, and admitted again, before the upgrade or after it. Every later visit had `admitted = no`, with exit 0.

**Cause.** `replaced_at` looked only at orders that name what they replace, so an old removal lasted for ever.

**Fix.** It goes by `replaces`, which knows both forms. Only the latest two of a chair's old admissions are kept. So where two follow the removal, another may have come at once, and no visit is marked.

**Tests.** `APastCall.AfterAnOldRemovalWasUndoneIsNotMarked` and `.NorIfThisReleaseUndidIt` failed before.

**Cost.** None in time or format.
