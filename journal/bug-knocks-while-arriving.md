# A node knocked under its login name for its first second

**Found by** the page's test `counted`, which failed on a busy machine.

**How it showed.** After `tidemesh join LINK`, the chair's waiting room listed the login name for about 1.3 s, though nobody had pressed *Join*. `admit --all` could vouch for that name.

**Cause.** A node signs its first announcement before the meeting has told it that nobody has joined, and publishes no other until it has arrived. The commit that was first suspected, 49d64d4e, had no part in it.

**Fix.** The announcement with which it arrives is signed again, as that of a node which only relays.

**Test.** `Gates.ANodeKnocksOnlyOnceItsPersonHasJoined` looks every 5 ms. Real nodes showed it in three runs of three before, and not after.

**Cost.** One signature at the start.
