# What a lone node had dated stayed wrong when its clock was set forward

**Found by** the author of [the earlier mend](bug-misdated-while-alone.md), which left it.

**How it showed.** In virtual time an organiser's clock was two hours slow, and was set right before anybody came. Its visit had two rows, two hours apart, and its message and question kept the wrong time.

**Cause.** A clock that is set forward looks just like a virtual machine that was frozen, so nothing before such a step was corrected.

**Fix.** `DateWatch` tells three cases apart. A run that has had no company corrects all by its stopwatch, and marks its visit, since it may have been frozen. One whose guest is still heard after the step was awake, and corrects with no mark. Any other leaves its call where it is. Orders follow the same rule, but no closing is ever dated later.

**Not chosen.** To correct in every case would move a whole call to the next day, for a host of guests whose virtual machine was frozen overnight.

**Test.** `ByTwoHours/AWrongClock.ThatIsSetRight*`, `.NorWhileOnlyAGuest*` and `.IsNotTakenForTheCause*`.

**Cost.** A frozen machine that had met nobody has its first minutes moved to when it woke, with a warning.

## After the only guests have gone

That was left as a case that nothing could tell from a frozen machine. But a browser dates its pass by its own clock. If a pass from before the step differed from the node's date, and is within 5 s of what the stopwatch now gives, the clock was wrong, and all is corrected. The host's own visit is then no longer split at the step.

**Tests.** `ASlowClock.*`, and with a browser the case `clock-set-after-guests`. `AWrongClock.IsNotTakenForTheCause*` had given its guest a clock two hours ahead of the true time of its story, and now gives it the true one.

**Left.** A caller's pass has the node's own date, and a guest's clock can be wrong too. And a run that meets no other node, and whose clock is not set, takes its stopwatch with it when it stops. The next run has nothing to tell whether the clock was already wrong then: `known.run-that-met-nobody`.
