# What was pushed out beyond a cut left a gap in `chat`, with exit 0

**How it showed.** In virtual time. A member wrote 1,100 messages on one side of a cut. After it healed, a node on the other side had the last 1,024, and said that it had missed none. So it did after a flood by keys that one member claimed to have seen.

**Cause.** A node [counts what it takes in at one go](bug-part-with-exit-0.md), and began the count again whenever it took itself for complete. Across a cut it does so until the first entries have come, and throughout if their authors are not regulars.

**Fix.** A second count runs on for as long as entries come late in a rush, whoever wrote them, and for 20 s more. It also runs on while the node is alone after a rush.
There may be a gap if the rush brought three quarters of a known author's full share, or of a section while the room for older entries is full.
Any member can cause a rush, so this verdict is not for good. It ends with the flooder's removal, and a flood by keys that nobody has seen never causes it, unless that room is full.

**Tests.** `FloodBeyondACut.*`. The last one passed before too: it guards against the false alarm.

**Cost.** Two more marks on the disk, which older programs pass over. A node that was there, and fell far behind a flood, now exits 1 too.

**Limits.** Exit 0 after a rush says nothing of messages by keys that nobody has seen, or by members who have been removed. A rush that a second cut breaks off for over 20 s, at a node that keeps some company, [was counted in parts](bug-gap-in-two-rushes.md).

**Found by** a reader of the code. Its fixer reproduced it.
