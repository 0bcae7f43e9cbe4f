# A message stayed at *Sending* for good, if one of its three holders could not be linked to

**How it showed.** In a meeting of four, two were behind symmetric NATs. All had a message of one of those two on their disks, and `tidemesh chat TEXT` exited 1.

**Cause.** Receipts were asked for on links alone.

**Fix.** A node with fewer than three links also asks other members through one of its links. The answer carries a MAC by a key that only its two ends have, so the member in between cannot make one up.

**Test.** `Sent.CountsTheDiskOfAMemberToWhomThereIsNoLinkAndOnlyItsDisk`.

**Cost.** A new kind of message, and a key exchange at each end for each answer, at most 50 a second for each link.

**Found by** a reviewer who attacked the fix of [the false *Sent*](bug-false-sent.md).
