# The link to the guests' page sent the lasting token to whoever had the port

**Found by** a review of [the squatter's fix](bug-squatter.md), by reading, and then shown in Chromium.

**How it showed.** *Invite* was open, the node stopped, and another program took its port. A click on *the guests' page* sent that program the token, and saved whatever it answered as the file to pass on to guests.

**Cause.** The link was relative to the page's own address. Only scripts, styles and forms had been moved to the run's token.

**Fix.** The page fetches the file by the run's token as the node gives it an invitation, and the link leads to that copy. A click asks nobody.

**Test.** `page.squatter`: "nor from the link to the guests' page".

**Cost.** The tab holds a copy of that file once *Invite* has been opened.
