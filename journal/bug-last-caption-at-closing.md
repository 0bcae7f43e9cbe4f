# A typist's last line went with the tab

A tester of the pages found it. A typist pressed Enter and closed the tab half a second later. `tidemesh transcript` lacked that line, and exited 0.

Lines went out only on a timer of 1.2 s. Now Enter sends at once. The test is in `web/test/visits.test.ts`.

## A line that was still open, or was typed during a break

**Cause.** Unsaved lines were written down only as the page ended, and in the tab's own store, which goes with the tab. Nothing ended the open line then, and nodes save no drafts.

**Fix.** `captions/drawer.ts` keeps them in the browser's store at each keystroke. A tab holds a lock on its sheet, so a second tab takes it only once the first has closed, crashed, left or lost the guest's seat.
Without the lock, the second would end a line that the first is still typing. A closing page also sends what it has. A guest's has no time to sign then, so it keeps the end of its open line signed, as it does its goodbye.

**Test.** `page.closed_tab`. Its case of a guest chair's order needed no mend: signed orders were in the browser's store already, for 15 minutes.

**Cost.** One write to the store for each keystroke, and for a guest one signature. The browser holds a typist's last ten minutes for up to 12 hours.

**What cannot be mended.** Words typed with no node in reach are only in that browser, so they are lost if it never joins again. Closing the tab then asks first. A node takes no line that is over ten minutes old, so a later page can only show the words.

## Two tabs gave two lines one number

**Found by** a tester of that fix, though it was older. A member typed in two tabs during a break, and one line replaced the other, with exit 0.

**Cause.** Each tab counted on from the last line that it had been shown.

**Fix.** A line's number is at least the date in milliseconds, as a node's are. `page.typist` shows it.
