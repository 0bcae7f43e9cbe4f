# A relay that spoils symbols can still cost a frame long after it began

**How it showed.** In `ARelayThatCorruptsSymbols`, on seed 4, 41 frames were spoilt in the first 12 s of lies, and one more later.

**Cause.** It was thought to be a change of route. Tracing every spoilt frame on seeds 1 to 16 showed otherwise. The one that came after 20 s was at a gateway whose route was 15 s old: its source seldom draws that relay, and each pair of an upstream and a subscriber must be spoilt once before it bars it.
Which seed shows it changes with any change to the nodes. In these runs it was 7, and 4 passed.

**Tried.** An upstream drops a relay for everybody once two subscribers have traced it, and drops at most a quarter of its relays so, lest two liars take them all. That is the commit "route: drop a relay for all once two subscribers have traced it".

| seeds 1 to 16 | spoilt frames | after 14 s | seeds with one after 20 s |
| --- | --- | --- | --- |
| before | 1,027 | 5 | 1 (seed 7) |
| with it | 814 | 3 | 1 (seed 1) |

In seed 1 the late frames were the first that their source had ever had spoilt, so no rule about its own subscribers' complaints could have come sooner. A fifth fewer spoilt frames in the first seconds did not seem worth what two liars would gain, and it was taken out.
To end it, upstreams would have to believe each other about relays, or a relay sign what it passes on.

**Test.** `known.late-spoiler`, with its seed and limits untouched.

**Found by** CI.
