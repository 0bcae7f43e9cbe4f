# Another user of the computer can learn the page's token while the node is stopped

This is open: `known.squatter`.

**How it shows.** With the node stopped, a plain HTTP server takes the page's port. A tab that was left open asks it for the page, token and all. When the node runs again, that token opens it.

**Cause.** The token and the port outlast a restart, so that an open tab carries on by itself. And a browser cannot tell whose program is behind a loopback port.

**Considered.** None of these has been tried.
- The tab could make the node prove that it has the token before sending it. But a reload sends it all the same, and then runs whatever page the squatter serves.
- The node could ask the system which user is at the other end. That would shut out forwarded ports and collectors of metrics, and would not stop the squatter's page, which runs in the owner's browser.
- A new token at every start would end it, along with bookmarks and tabs that carry on (`page.recovery`). To keep those, a tab would need a second secret that is only ever in its memory.
