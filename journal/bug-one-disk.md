# A ballot, a caption or an order was confirmed by one disk

**Found by** a review of the documents against the promises.

**How it showed.** `tidemesh vote` exited 0, that node's disk was destroyed, and no other member had the ballot. So for an order and a caption. Only a message waited for three other disks.

**Cause.** Each kind had its own idea of saved, and orders had a second set of receipts.

**Fix.** `Custody` takes every kind by its id, and alone says how many copies there are. An answer waits while some member may still give a receipt, and has `copies` if fewer than three came. `OrderCustody` only reads those receipts.

**What failed.** Asking six members about each batch of ballots cost 406 bytes a voter and member, where 400 are allowed. Asking three at a time costs 384.
Ids now take turns in the questions, so a backlog of 600 messages got a receipt for each question, and each receipt hurried the next. On a line of 400 kbit/s the backlog had not arrived after 30 minutes. Such questions now have an eighth of the pace.
Among fewer than four nodes a typist's page keeps every line, and after a reload its new lines waited 32 s behind the repeats. A tester of the clients found that. Lines that no node has shown now go first.

**Tests.** `AConfirmedItem.*` kills every node straight after each success, destroys the confirming disk and looks in each other one alone. Also `Confirmed.*`, and `page.typist`.
`page.confirmed` does the same for a guest's ballot, file and caption, and for a guest chair's title, lock, removal, question and close. With receipts given before the write, all but the file's case fail.
A page shows a caption or an order before it is saved. So two more cases destroy a host that is cut off, and find the item at the others; both fail if the page does not offer it again. At first they cut the host off before the next one had joined through it, and so failed now and then.

**Cost.** A round trip and a write at others before each answer, and up to 10 s, or 50 s for an order, where members have just died.

**Liars.** A receipt is its giver's word. A proof of possession would show only that a liar has the entry now, which it has, and not that it will keep it or hand it on. So three liars can still confirm what nobody else has, though gossip goes on spreading it.
