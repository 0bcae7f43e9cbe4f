# A fetch that a second cut broke off hid a gap in `chat`

**How it showed.** A member wrote 1,100 messages beyond a cut. A node fetched 500, was cut off again for a minute with a neighbour, and then fetched the rest of the last 1,024. `chat` lacked 76 and exited 0.

**Cause.** [The count of a rush](bug-gap-beyond-a-cut.md) began again after 20 s of calm, and neither part was large enough.

**Fix.** The node remembers each author's part in the last rush. Entries are fetched by id, so a fetch that is broken off leaves holes. An entry that is older than the newest of that part fills one, and the two count as one rush.
The next absence in an ordinary long chat brings only newer entries, and is counted by itself.

The test for that showed a false alarm, too. A rush ended only with the next save, so two whole ones added up if nothing was written in between. Its end now calls for a save.

**Tests.** `FloodBeyondTwoCuts.*`.

**Cost.** Two more marks on the disk, which older programs pass over. One stray old message can make a node unsure, if three quarters of its author's full share came in one rush.

**Limits.** A part of up to 64 entries is not remembered, and nor is an author's part that has no hole. The quarter that the count leaves as slack has to cover those.

**Not taken.** To wait until the node is in step with those who brought the rush. A neighbour who passes it on is in step too soon, and a member who has left never is.

**Found by** the fixer of the first gap, while trying to break that fix.
