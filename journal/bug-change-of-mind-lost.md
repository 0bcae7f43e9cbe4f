# A later ballot lost to the earlier one

**Found by** a tester of the core, on real processes, 2 times of 2.

**How it showed.** A member voted Yes. It came back from an older backup, with its clock an hour slow and out of reach, and voted No. That was taken, but Yes was counted, and No was listed nowhere.

**Cause.** A folder that has no earlier ballot numbers the next by the date, which was lower than the lost one's.

**Fix.** The teller remembers what its user last chose in this run. If a ballot of that user's turns up which outranks it with another choice, it casts the choice again, above that one. It does so once, or two copies of a folder would outbid each other.

**Test.** `AVote.CountsAChangeOfMindFromAnOldFolderWithASlowClock`.

**Cost.** One of the voter's ten ballots.

## If the node restarts first

**Fix.** A later run does the same for a ballot that was written in this very folder, with nothing from anybody after it. That folder would hold any later ballot, unless its whole disk had been put back.
So that such a snapshot does not revive an old choice, there must also be a sign of a slow clock: the ballot is dated before its question, or the clock is still slow by enough to explain the order.

**Not chosen.** Numbering a lone ballot far ahead would make it beat a later one from another backup, with right clocks.

**Tests.** `AVote.CountsAChangeOfMindFromAnOldFolderThoughItsNodeRestartsFirst`, `AlsoIfThatIsDatedAfterTheQuestion`, and `RevivesNoChoiceFromABackup*` for the other side.

**What cannot be mended.** If the clock is set right before the restart, and was slow by less than the question's age, every disk is just as if that ballot had been cast first. A vote that is closed before the node has met anybody is final. The voter has been told that only this node has the ballot.
