# The page's word on a recording was out of date

**Found by** a tester of the clients, and a tester of the pages.

**How it showed.** *Leave* in a second tab did not stop a recording. With the node stopped the page said "Recording to", and afterwards "Anything that it had is in ." Complaints and refusals stayed after their cause, and a repeated refusal was not shown.

**Cause.** A tab asked only when it connected, and kept the last answer.

**Fix.** It asks whenever the list of those who record changes, and *Leave* always stops it. A refusal goes at the next question, and a complaint gives way after 15 s to a note that something may be missing.

**Test.** `page.record_button`.

**Cost.** None.
