# Firefox could not get into a meeting while it had another open

**Found by** the page's test of visits, the first time that it was played in Firefox.

**How it showed.** With one meeting in a tab, a second said for as long as we watched that the handshakes keep failing. With the first tab closed, six meetings in a row let it in.

**Cause.** Every meeting's certificate has the same issuer and number, with a key of its own. Firefox's TLS library is known to refuse a second such certificate while it holds the first. We did not read its error, but the fix bears that out.

**Fix.** A page in Firefox asks, by a `/` in its ICE name, for a certificate that is named after its key. It takes either.

**Not chosen.** To rename the one certificate would shut out every copy of the guests' page that an organisation has put up, with no word on versions.

**Test.** `page.firefox_guest`.

**Cost.** A second certificate in each node's memory.
