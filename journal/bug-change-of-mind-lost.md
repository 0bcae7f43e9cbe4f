# A later ballot lost to the earlier one

**Found by** a tester of the core, on real processes, 2 times of 2.

**How it showed.** A member voted Yes. It came back from an older backup, with its clock an hour slow and out of reach, and voted No. That was taken, but Yes was counted, and No was listed nowhere.

**Cause.** A folder that has no earlier ballot numbers the next by the date, which was lower than the lost one's.

**Fix.** The teller remembers what its user last chose in this run. If a ballot of that user's turns up which outranks it with another choice, it casts the choice again, above that one. It does so once, or two copies of a folder would outbid each other.

**Test.** `AVote.CountsAChangeOfMindFromAnOldFolderWithASlowClock`.

**Left.** If that run stops, or the vote is closed, before the node has met anybody, the earlier ballot stands. The voter has then been told that only this node has the later one.

**Cost.** One of the voter's ten ballots.
