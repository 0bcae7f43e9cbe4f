# A later ballot lost to the earlier one

**Found by** a tester of the core, on real processes, 2 times of 2.

**How it showed.** A member voted Yes. It came back from an older backup, with its clock an hour slow and out of reach, and voted No. That was taken, but Yes was counted, and No was listed nowhere.

**Cause.** A folder that has no earlier ballot numbers the next by the date, which was lower than the lost one's.

**Fix.** The teller remembers what its user last chose in this run. If a ballot of that user's turns up which outranks it with another choice, it casts the choice again, above that one. It does so once, or two copies of a folder would outbid each other.

**Test.** `AVote.CountsAChangeOfMindFromAnOldFolderWithASlowClock`.

**Left.** If that run stops, or the vote is closed, before the node has met anybody, the earlier ballot stands. The voter has then been told that only this node has the later one.

**Cost.** One of the voter's ten ballots.

## A mend that was undone

A later run cast again a ballot that had been written in that very folder, with nothing from anybody after it, if it was dated before its question or the clock was still slow by enough. That passed `known.change-of-mind-lost`.
A tester of the fix then voted Yes with a slow clock, voted No from a copy of the folder, and started the first folder again. The node revived Yes, 2 times of 2.

Asking also that nobody had a copy would have mended that run, but not the story. A lone Yes followed by a No from another folder leaves the same ballots on the same disks as a No followed by a lone Yes. Only the clock's error at the time tells them apart, and a run that meets nobody never learns it.
So any such rule sometimes casts a choice that its voter has given up, which is worse than losing one that they were told only their node had.
