# A viewer far from everybody played frames late on a lopsided path

**Found by** a tester who replayed the late frames of drawn meetings on networks with even paths. Nearly all were on pairs that promise 3 would not cover even there.

**How it showed.** The way to a lone viewer takes 170 ms and the way back 30, and its wall clock is wrong. It played frames 33 ms late.

**Cause.** A source whose nearest peer is over 187 ms away, there and back, took the proof. A viewer in the same place did not.

**Fix.** One rule, `route/remoteness.h`, holds for both ends. A viewer first takes off what may be an upload's queue, since frames come in time beside that.

**Test.** `FalseWitnesses.DoNotClearARemoteViewer`.

**Cost.** Such a viewer plays nothing until the deadline is longer than its round trip, as `tidemesh status` tells it. On an even path of 94 to 140 ms it used to play frames that it was not promised.
If it is the way back that is slow, it loses frames that it was promised (`chaos --clocks --lopsided --wrong-wall-clocks --seed 77100064`).

A test had asked that a lone viewer on an even path of 108 ms be served. That cannot be told from the late case, so it now asks that this viewer alone is not (`StandingQueues.OneOfMoreThanTheDeadlineThereAndBackTakesTheProof`).

**What it does not mend** is [the general case](bug-late-on-lopsided-paths.md). Of the 100 such meetings from seed 77100001, 29 were or could have been late before, and 29 after. Their ends have near neighbours.
To show that a pair is not covered, a node needs a lower bound on its floor, and these were weighed:

| bound | why it was not taken |
| --- | --- |
| the length of the stream's own route | It is an upper bound. Taking the proof beyond 90 ms was measured: the small daily call served 97.7% of its pairs, not 100%. |
| the direct link | A detour may be quicker, and [often is](bug-lone-viewer-on-a-slow-path.md). |
| the sum of the two ends' nearest hops | It is sound, but needs a field in each feed, and shows nothing for two regions with several members each. Not built. |
| the largest frame's time on a thin uplink | It makes up most of the floor in some late seeds. But every phone's camera would take the proof, and be lost to all but its neighbours. Not built. |

**The outvoted clock** was weighed again too. Letting it stay a witness unless the dissenters disagree among themselves fails in [run W](bug-outvoted-clocks.md), where they agree and are right. It has a test again: `known.outvoted-clock`.
