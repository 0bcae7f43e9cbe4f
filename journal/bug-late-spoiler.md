# A relay that spoils symbols could cost a frame long after it began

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

**Traced again.** A relay that spoils only speech shows it more often, on 7 seeds of 32. In all of their nine late frames a source had used it as a hub, towards a gateway far away.
Its own region had convicted it seconds before. But a source seldom draws a hub, so its gateways had had nothing to complain of.

**Fix.** Members now believe each other, within bounds (`src/route/hearsay.h`).
- One that has convicted a relay tells all its links, with the `barred` record that upstreams already answer with. That takes two upstreams, so one cannot frame a relay by lying through it. Nothing is passed on at second hand.
- A member has one vote, shared by the relays that it names. Two votes rest a relay: it is given no work, but is still believed, linked and served.
- Members are cheap to make, so votes alone bound nothing. A distributor rests at most a quarter of its relays, the most denounced first, and over a quarter of their upload only if the others stay under half load.
- A word stands until its speaker or the relay leaves. A conviction lapses after a minute with no false symbol, and the relay would then have work again.

| seeds 1 to 32 | spoilt frames | after 14 s | seeds with one after 20 s |
| --- | --- | --- | --- |
| all symbols, before | 1,945 | 2 | 0 |
| all symbols, after | 1,648 | 0 | 0 |
| speech only, before | 1,163 | 23 | 7 |
| speech only, after | 888 | 0 | 0 |

In each of the 64 runs the last spoilt frame now comes within 0.7 s of the first. Where no symbol is false, nothing is sent and nothing changes. It was not run on real processes.

**Attacked.** Twenty of 50 members denounced ten honest ones in one region. Two of the ten lost over half of their work, and 99.98% of frames were on time.

**What is left.** A relay that spoils for one upstream alone cannot be told from one that this upstream frames, so it is still barred pair by pair. So is one that cannot be spared. One that restarts begins afresh.

**Tests.** `ARelayThatCorruptsSymbols`, whose seed 4 was the known bug's test, `ARelayThatCorruptsOnlySpeech`, `WordOfASpoiler`, `DenouncedRelays`, `TwentySlanderers`.

**Found by** CI.
