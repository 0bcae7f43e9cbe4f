# A captioner who was replaced during a break was not shown her lost words

**Found by** a tester of the clients.

**How it showed.** Her node was frozen for 10 s, and a chair named somebody else. Her box went with no notice, in 3 of 7 freezes.

**Cause.** If the order came while the node caught up, the lines were put aside for a return that never came. Lines over ten minutes old were dropped at a reload too.

**Fix.** Lines are always put aside, and are shown once the page is in and its user is not the captioner. That notice stays until it is dismissed.

**Test.** `page.reload` and `page.typist`.

**Cost.** None.
