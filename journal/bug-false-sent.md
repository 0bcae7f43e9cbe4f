# A message with one copy was shown as Sent

**How it showed.** In a meeting of two, a sender came back without its log, and its message was `sent`. So was a guest's, after its host had restarted or at its next host. On that word the page dropped its own copy.

**Cause.** `Custody` kept only the messages that it was asking about, and called every other one sent.

**Fix.** It keeps the set of those that three receipts have made safe, its guests' too, and saves that. It asks about any other message of this node or its guests, however that came into the log.

**Tests.** `Sent.IsNotSaid*` in tests/node/custody_test.cpp.

**Cost.** At a new host, or after a lost disk, old messages show as *Sending* until the receipts have come again.

**Tried against the fix.** In [drawn meetings](drawn-meetings.md), with full, slow and lost disks, no message was *Sent* before three other disks had it.

**Tried against the fix.** No false *Sent* was found. [A true one could fail to come](bug-receipts-need-a-link.md).

**Found by** the review of b8965d0, in its parts on the record and on security.
