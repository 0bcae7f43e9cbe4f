# A ghost stayed on a roll if its owner was the first to join the restarted chair

**How it showed.** A waking laptop listed somebody who had left, the chair locked the door, and all stopped. The chair came back, and that member was the first to join. It stayed in for good.

**Cause.** Any later run of the same key settled the doubt in its favour, as it might have been a newcomer that was restarted.

**Fix.** For a doubt that comes from the disk, only the run that was doubted counts.

**Test.** `AFreshGhost.AndSoItIsIfItsOwnerIsTheFirstToComeBack`.

**Cost.** A newcomer who crashes before it has written its visit, while the chair's node restarts too, has to be admitted.

**Limits.** The ghost's owner is in for the 3 s that the chair waits after it has company.

**Found by** a tester of the record.
