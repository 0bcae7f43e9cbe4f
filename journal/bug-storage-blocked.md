# A guest whose browser blocks site data could never join

**Found by** a tester of the clients.

**How it showed.** *Join* gave "You have opened this meeting somewhere else", in Chromium and Firefox.

**Cause.** Such a browser refuses Web Locks, and the page took any rejection for a stolen lock.

**Fix.** Only an `AbortError` means that. With no storage each tab has a key of its own, so it needs no lock.

**Test.** `page.one_browser`, with Chromium's real setting.

**Cost.** None.
