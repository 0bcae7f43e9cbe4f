# A reload lost what a dead host had taken

**Found by** a tester of the clients, and a tester of the pages.

**How it showed.** A guest's host was cut off, took two captions, a changed vote and a message, and crashed. After a reload they were gone, and the transcript marked no gap. On a member's page, a message that was saved just before a reload was back in the box too, and two messages ran together while one waited.

**Cause.** The page kept these only in memory, and began its chain of captions afresh.

**Fix.** A guest's signed messages, ballots and chain are in the browser's store (`guest/satchel.ts`), and go to the next host from whichever tab has the seat. The captions that a node has shown are kept through a reload, and offered again unless the next shows them. `outbox.ts` sends messages in order, and keeps each until it is confirmed or listed.

**Test.** `page.reload`.

**Cost.** A guest's browser holds up to 64 messages for 12 hours. A file is still lost at a reload, which the browser warns of. Messages, ballots and captions still have a queue each, since each is confirmed in another way.
