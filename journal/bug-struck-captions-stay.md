# Struck captions stayed under the tiles

**Found by** a tester of the clients.

**How it showed.** After `chair remove --hide` a line was out of the transcript, and still on every page.

**Cause.** A page only added lines, and did not know whose they were.

**Fix.** A `captions` notice names the authors of its lines, and the page leaves out those whom the state lists as hidden, as it does for the chat.

**What failed.** At first the state listed only hidden authors of chat, and the test's captioner had chatted. The tester's own case showed that. Now it lists captioners too.

**Test.** `page.guest_orders`.

**Cost.** About 100 bytes in each notice.
