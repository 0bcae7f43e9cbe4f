# A chair's node crashed when a roll that it had doubts about went out of force

**How it showed.** A drawn meeting ended in a division by zero.

**Cause.** Since [two chairs may correct one roll](bug-lock-outlives-chair.md), the number of its pages is read from the log. That is zero once the only order of its kind is void, and a doubt's page was still worked out from it.

**Fix.** With no page in force there is nothing to correct (`ghosts.cpp`).

**Test.** `VoidRoll/Drawn.*`.

**Cost.** None.

**Found by** a fixer, who ran more seeds of the drawn meetings.
