# A relay that spoils symbols can still cost a frame long after it began

**How it showed.** In `ARelayThatCorruptsSymbols`, on seed 4, 41 frames were spoilt in the first 12 s of lies, and one more later.

**Likely cause.** A relay is barred between one upstream and one viewer, and for all of a viewer's upstreams only once two have barred it. So a pair that has not met it yet can still lose a frame. That frame was not traced.

**Tried.** No mend yet. An upstream could drop a relay on the word of several viewers, but then a few liars could take its relays away.

**Test.** `known.late-spoiler`, with its seed and limits untouched.

**Found by** CI.
