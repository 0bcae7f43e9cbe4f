# A chair whose machine had slept dated its orders before the sleep

**How it showed.** In virtual time. A chair's machine was suspended for a minute, which only its wall clock showed, as in a virtual machine. It woke alone and removed somebody. That lost to an `admit` which was given while it slept.

**Cause.** The node took every jump of its wall clock for a setting, and kept the members' date where it was. So all whom it had heard before now seemed a minute behind, and outvoted its own right date. They even bore that date out, so it wrote no dating.
And the [old letters in its socket](bug-dates-in-old-letters.md) were distrusted only after a pause that the steady clock had shown.

**Fix.** Nothing tells a sleep from a clock that is set forward. So after a jump forward a node forgets the members' dates, as at a start. For a second it then takes dates only from answers to its new question.
A jump back is always a setting, and is handled as before. Small changes are drift, and no longer add up.

The daemon read the date only once a second. It now looks for such a jump in every turn, and before each order or message.

**Tests.** `Suspended.*` and `JustWoken.*`.

**Cost.** A chair whose clock is wrongly set forward while it hears nobody now stamps by that clock, and writes a [dating](bug-wrong-date-beats-later-order.md).

**Found by** a reader of the code. Its fixer reproduced it.
