# A guest's page did not show a message again once its author was let back in

**Found by** a tester of the clients.

**How it showed.** Members had it, and the guest read "No messages yet".

**Cause.** A host skips a notice that equals the last of its type. The page had dropped the message meanwhile.

**Fix.** A `chat` notice is always sent.

**Test.** `page.guest_orders`.

**Cost.** None.
