# The attendance counted the program and not the person

**Found by** a tester of the pages, and a tester of the clients.

**How it showed.** After `tidemesh join LINK`, a visit of 3 s was recorded as 108, and somebody who never pressed *Join* attended and knocked under the login name. *Leave* during a recording ended no visit. A closed tab was recorded 10 s late.

**Cause.** A node from the command line was joined from its start, and a flag that kept it so was never cleared.

**Fix.** `Presence` has the rule. With a page and no `--name` a node waits for *Join*. Once any client has said `join` or `leave`, the visit ends with the last client, and is dated then. A node that only commands use still counts until it stops.

**Test.** `page.counted`, and `page.record_button`.

**What failed.** The first fix ended the node's stay with its visit. A tester showed that the next lock then put out a node whose tab was closed or never opened, and its callers with it. So a node from the command line now keeps its stay until *Leave*. The second fix counted any plain `tidemesh join` with a saved name from its start, as the manual had promised, and so counted the program again for everybody who uses the page. Now the folder notes whether its user has come through the lobby since `--name` was last given.

**Not chosen.** To move the arrival of a node with `--name` to its first *Join*. That would change rows that had been given out as whole.

**Cost.** After `host` or `join LINK` with no `--name`, a node that is used with no page counts only from its first message, hand or track. A folder from an older build counts from the start once more, until its first *Join*.

## A node with `--name`, whose person comes through the lobby

It still attended from its start. Until a page opens, that run is just like one that is used with no page, which must count. So either a row is taken back, or a person is recorded who had not come. The second stays in the record for good, so the choice above was reversed.

A page in its lobby now says `present: false`. If nothing has shown that somebody uses the node, it withdraws its visits of the last six hours, and goes on like one that was given no name. A message, a ballot, an order, a caption, a track, a watch, or a client that stays for 30 s each keep the visit.

**Tests.** `page.named_attends` and `AnAbsence.FromTheStart*`.

**Cost.** An attendance that was printed before the page opened has a row that later ones lack. The wire is the same: a withdrawn visit is a revision with a goodbye and no `until`. A build from before this shows it with no time of leaving.
