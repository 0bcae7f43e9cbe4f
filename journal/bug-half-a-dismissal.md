# A dismissal that had lost its last pages stayed without effect for good

**How it showed.** The organiser's machine crashed with half of a long dismissal written. The deputy was shown as no chair, a changed node of its could still give any order, and `dismiss` said that it was not a chair.

**Cause.** Nothing is void until the last page, and nothing could supply that page.

**Fix.** `dismiss` is taken again while pages are missing, and the organiser's node does it by itself after 30 s. The new dismissal names nothing that the pages in hand had left out.

**Tests.** `HalfADismissal.*`. One of them shows that what the chair orders while the last page is merely on its way is undone by it, removals too; that held before.

**Cost.** None. An order that the chair gave meanwhile, and that falls on a lost page, stands until it is overruled.

**Found by** a reviewer who attacked the fix of [dismissals](bug-dismissal-loses-orders.md).
