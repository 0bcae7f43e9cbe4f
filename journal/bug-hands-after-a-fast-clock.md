# A fast clock spoilt the order of hands after its owner had gone

**Found by** a tester of the record, by reading. A tester of the core showed it on real processes.

**How it showed.** A member whose clock was a day fast raised a hand, and left. In a cut the chair lowered all hands, and 3 s later somebody beyond it raised one. The heal lowered that hand.

**Cause.** All nodes followed that stamp, so until that date the signals' clock was only a counter.

**Fix.** While it is ahead of the date, that clock runs on at half the pace.

**Test.** `Crossed.LoweringSparesALaterHandThoughAFastClockHasBeenThere`. It fails without the fix.

**Cost.** The date takes twice as long to catch up.
