# The attendance counted the program and not the person

**Found by** a tester of the pages, and a tester of the clients.

**How it showed.** After `tidemesh join LINK`, a visit of 3 s was recorded as 108, and somebody who never pressed *Join* attended and knocked under the login name. *Leave* during a recording ended no visit. A closed tab was recorded 10 s late.

**Cause.** A node from the command line was joined from its start, and a flag that kept it so was never cleared.

**Fix.** `Presence` has the rule. With a page and no `--name` a node waits for *Join*. Once any client has said `join` or `leave`, the visit ends with the last client, and is dated then. A node that only commands use still counts until it stops.

**Test.** `page.counted`, and `page.record_button`.

**Cost.** A node that is restarted with no `--name`, and is used with no page, counts only from its first message, hand or track.
