# Two tabs that came by two links took a guest's seat from each other

**Found by** a tester of the clients.

**How it showed.** Two members' *Invite* give different texts. A guest who opened both was heard from the older tab while the newer showed *Unmute*: up to 1,976 frames in 40 s. *Leave* in the older tab ended the newer one's stay, so a later lock put it out. And a tab that had once given way never got in again by *Leave* and *Join*.

**Cause.** The browser's lock was named by the whole link, while the key and the goodbye go by the meeting's secret. Losing the lock stopped the page's timer for good, and was remembered only as the text of a notice.

**Fix.** `guest/seat.ts` holds that state, under a name made from the secret. A tab that loses the seat closes its lines and turns its devices off, and *Join* takes the seat again. Drafts go by the secret too. Only the learnt doors, and carrying on after a reload, still go by the whole link.

**Test.** `page.one_browser`.

**Cost.** None.
