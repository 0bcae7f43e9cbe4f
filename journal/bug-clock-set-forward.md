# What a lone node had dated stayed wrong when its clock was set forward

**Found by** the author of [the earlier mend](bug-misdated-while-alone.md), which left it.

**How it showed.** In virtual time an organiser's clock was two hours slow, and was set right before anybody came. Its visit had two rows, two hours apart, and its message and question kept the wrong time.

**Cause.** A clock that is set forward looks just like a virtual machine that was frozen, so nothing before such a step was corrected.

**Fix.** `DateWatch` tells three cases apart. A run that has had no company corrects all by its stopwatch, and marks its visit, since it may have been frozen. One whose guest is still heard after the step was awake, and corrects with no mark. Any other leaves its call where it is. Orders follow the same rule, but no closing is ever dated later.

**Not chosen.** To correct in every case would move a whole call to the next day, for a host of guests whose virtual machine was frozen overnight.

**Test.** `ByTwoHours/AWrongClock.ThatIsSetRight*`, `.NorWhileOnlyAGuest*` and `.IsNotTakenForTheCause*`.

**Cost.** A frozen machine that had met nobody has its first minutes moved to when it woke, with a warning.
