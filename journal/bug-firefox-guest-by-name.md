# A guest in Firefox cannot get in by the DNS names in a link

**Open.**

**How it showed.** A host gave out a link with `--door NAME:PORT`, and later its address changed. Members and guests in Chromium got in by that link. Firefox said for good that nobody answers.

**Cause.** The page puts the name itself in the session description. Chromium looks it up, and Firefox makes no use of it. A page has no resolver of its own, and to ask one on the web would bring in a server.

**What was done.** No fix was found. The page now names the cause, and says what to do.

**Test.** `known.firefox-guest-by-name`, which is expected to fail. It is red if the page gives no such advice.

**Found by** a tester of the clients, with real processes.
