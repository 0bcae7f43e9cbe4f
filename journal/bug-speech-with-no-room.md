# Speech loses frames when a meeting has no room for its cameras

**This is open, and no mend has been tried yet.**

**How it shows.** In `quick/no-room` all upload falls below what the cameras need at their floors. From 6 s later, under 97% of speech is played, where 99% was once asked for.
No pair is eligible then, so the judge gives no figure for it, and the scenario had stopped asking.

**Cause.** Not traced.

**Test.** `known.speech-with-no-room` counts all speech, eligible or not.

**Found by** the review of b8965d0, in its part on the tests and the journal, as a test that had been eased.
