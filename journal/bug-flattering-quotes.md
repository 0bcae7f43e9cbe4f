# Viewers stayed on a path whose frames came 50 ms later than it was quoted

**How it showed.** In chaos seed 24000163, with no fault at all, 58 viewers took a camera from one gateway and missed a third of its frames or more. The source's own trunks had them 40 ms sooner.

**Cause.** A viewer priced its present path as it does any other: the gateway's age, half a round trip, and 10 ms for relays. Through relays on DSL, under 20 ms of jitter, that gave about 75 ms where frames took 130.
It never looked at when they came.

**Fix.** A viewer whose slower frames are late goes by the age that it measures (`route/path_choice`). Others choose as before.

**Tests.** `AViewerOnAPathThatIsSlowerThanQuoted.*`.

**Cost.** Other paths are still judged by their quotes, so a viewer that is late by every way moves more often.

These are single runs, and include [the other mend of that day](bug-left-for-worse.md).

| | before | after |
| --- | --- | --- |
| seed 24000163, on time | 63% | 78% |
| seeds 24000001 to 24000200: broken | 30 | 29 |
| of those, with more or fewer frames on time, by over 0.2% | | 16 more, 11 fewer |
| the largest gain and the largest loss | 19%, 62% | 54%, 40% |

**Tried.** A distributor added its relays' detour to its own quote. On six seeds that gained less than this, and on fifteen the two together were no better than this alone.

**Found by** the fixer of `known.chaos/70109`, in fresh chaos seeds.
