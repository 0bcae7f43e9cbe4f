# A guardian could make its ward solve a hundred systems for one datagram

**How it showed.** Found by reading. A datagram of 99 tiny mixes made a ward solve its system, and check a signature, 99 times.

**Cause.** The ward tried to solve after every record, and a mix of ten bytes costs as much as a full one.

**Fix.** It solves after each of the first two media records, which is all that an honest datagram has, and once for the rest. A ward holds 32 mixes, which bounds what that can cost.

**Test.** `MixFlood.ADatagramOfAHundredMixesIsSolvedThreeTimesAtMost`.

**Cost.** None.

**Found by** somebody who read the code during the round's mending. Who it was is not recorded.
