# Finishing a dismissal ended a later term, and adopted later orders

**How it showed.** Seeds 931168 and 931303 of the drawn meetings. In the first an appointment had no effect. In the second a dismissed chair's title stood. We had guessed that the judge was wrong, or that the organiser's lost folder was the cause of both. The judge was right, and in the first the folder had nothing to do with it.

**Causes.** Both lay in [the mend for lost pages](bug-half-a-dismissal.md), by which a node with the organiser's key dismissed again after 30 s.

- 931168: a second holder of the key had two pages of four, beyond a cut. Its new dismissal crossed the appointment that the first holder had given meanwhile, and of those the dismissal holds. No user had asked for it.
- 931303: two pages were lost for good, with the organiser's disk. Every order that fell on them counted meanwhile, so the new dismissal named it, also one that was given 23 s after the first.

**Fix.** The node signs only the missing pages, under the same number, so whatever follows that dismissal follows them too. And each page gives the latest stamp among the orders that stand, so a later order is void without its own page. Removals are left out of that: voided early, one would let its person in while the page with its witness is missing.

**What is left.** An order on a lost page stands if the organiser had heard of a later one by the same chair, or if the chair dates it back. Nothing that survives can tell it from one that the organiser knew.

**Tests.** `PagesMissing/Drawn.*`, `HalfADismissal.EndsNoLaterTermByBeingFinishedBeyondACut` and `VoidsALaterOrderThoughItsPageIsLost`.
