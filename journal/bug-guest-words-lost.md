# A guest's message left the box, and was nowhere

**How it showed.** A guest wrote as its host died. The box emptied, and a reload lost the message. With 45 earlier messages in a small meeting it was lost even without one.

**Cause.** When its host went, the page answered "done" for every message under way. At the next host it repeated all that were not yet *Sent* at once, the oldest first; the host refused those beyond 40, and the page ignored that.
A host also gave its receipt before it had saved anything.

**Fix.** The page's `Unsent` answers only on a receipt, however many moves that takes, so the words stay in the box. It repeats the newest first, 20 at once and then two a second, and tries a refused repeat again.
A host's receipt waits until the message is on its disk, or with the others.

**Tests.** web/test/guest_chat.test.ts; `Sent.AGuestsReceiptWaitsForADisk`.

**Cost.** The box empties a write and up to a tenth of a second later. While one message waits for a host, the next cannot be sent.

**Tried against the fix.** Read for repeated moves with a message pending, and no loss was found. If the next host refuses it, the words stay in the box though the last host may have passed them on, so they can be sent twice.

**Found by** the review of b8965d0, in its part on the clients.
