# The chat was called complete while it was being fetched, and never while it was busy

**How it showed.** All in virtual time. After a partition, a node that had kept links on its own side called its chat complete with 104 of 600 messages.
Twelve nodes that started together, with 20 messages a second, did not call it complete in 80 s. Nor did a node to which one member sent a made-up old message every second.

**Cause.** Completeness was decided once after each start, pause or cut. It needed two equal hashes, which a busy chat never has, or else 30 s in which no entry came.

**Fix.** An answer now carries the hashes of what was stamped before a few seconds ago, and it is enough that those agree. Once witnesses have agreed, entries no longer prolong the wait.
Instead every node, at any time, calls a section incomplete while comparisons bring real members' old entries at more than a trickle (`Backlog`). `new-link` does not wait for that, since strangers who pour in cause it.

**Tests.** `Completeness.IsNotClaimedWhile...`, `.ComesAndStaysThoughTheChatNeverStops`, `.AMemberWhoMakesUpAMessageEverySecond...`.

**Cost.** A summary that is an answer has up to 24 more bytes. After a partition `chat` and `attendance` wait for the fetch, and 3 s more. A member who floods backdated chat under its own key keeps its neighbours' chat incomplete for its first 1,024 messages, which is all that a log holds of one author (`Completeness.NorDoesOneWhoGoesOnBackdating...`). It used to be until it was removed.

**Limits.** A node learns that there is more from the first eight entries, so a smaller remainder was not announced ([since mended](bug-complete-while-coming.md)). With no witnesses at all, a trickle still prolongs the wait: a thin honest door sends the same bytes, so the node goes on saying that its chat is incomplete, until a chair or two members who have it all come, or that member is removed. That costs time and no right answer: the chat goes on, and `chat` prints what there is.

**Tried, and failed.** Taking a run of fetched entries that were all new as agreement. Where pushes work, comparisons fetch too little to tell.
Counting anybody's old entries made `chat` exit 1 during a flood by made-up keys: `Completeness.ButAFloodByMadeUpKeysDoesNotTakeItAway`.

**Found by** a reviewer who attacked the fix of [partial answers](bug-partial-answers.md).
