# A missing page of a dismissal let people in

**Found by** a review of the known issues, by reading. Both ways were then shown in virtual time.

**How it showed.** A dismissed chair dated an admission back. If it fell on a page that a node lacked, that node obeyed it, and gave its holder the media keys. If the page was lost, the organiser's node then named it as standing.
And somebody who had been removed was back in 2 s after the page that voided the removal, while the page that named its witness was on its way.

**Cause.** A missing page was read as "stands" for every order, and a timer ended the wait for a witness.

**Fix.** Each stands as before. While a page is missing, a node keeps the orders on it that it held, and takes no more that let anybody in. So the organiser's node has none to name. The wait for a witness runs only while the dismissal is whole.

**Tests.** `HalfDismissed.*`. Two fail without the fix, and the third shows that nobody is put out.

**Cost.** A newcomer lacks that chair's admissions on a missing page, until it comes. If the page is lost together with the organiser's disk, they are void, and the chairs are told.
