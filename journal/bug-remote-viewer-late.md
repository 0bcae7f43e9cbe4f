# A viewer far from everybody played frames late on a lopsided path

**Found by** a tester who replayed the late frames of drawn meetings on networks with even paths. Nearly all were on pairs that promise 3 would not cover even there.

**How it showed.** The way to a lone viewer takes 170 ms and the way back 30, and its wall clock is wrong. It played frames 33 ms late.

**Cause.** A source whose nearest peer is over 187 ms away, there and back, took the proof. A viewer in the same place did not.

**Tried, and undone.** The viewer took the proof as such a source does (b639a88e). That mended this case. But such a viewer then played nothing at all, speech included, even on an even path with right clocks, which `StandingQueues.SoIsOneOfMoreThanTheDeadlineThereAndBack` forbids.
If it was the way back that was slow, it lost frames that it was promised (`chaos --clocks --lopsided --wrong-wall-clocks --seed 77100064`). And it made no drawn meeting less late, as below.

**Test.** `known.remote-viewer`.

**What it did not mend** is [the general case](bug-late-on-lopsided-paths.md). Of the 100 such meetings from seed 77100001, 29 were or could have been late before, and 29 after. Their ends have near neighbours.
To show that a pair is not covered, a node needs a lower bound on its floor, and these were weighed:

| bound | why it was not taken |
| --- | --- |
| the length of the stream's own route | It is an upper bound. Taking the proof beyond 90 ms was measured: the small daily call served 97.7% of its pairs, not 100%. |
| the direct link | A detour may be quicker, and [often is](bug-lone-viewer-on-a-slow-path.md). |
| the sum of the two ends' nearest hops | It is sound, but needs a field in each feed, and shows nothing for two regions with several members each. Not built. |
| the largest frame's time on a thin uplink | It makes up most of the floor in some late seeds. But every phone's camera would take the proof, and be lost to all but its neighbours. Not built. |

**The outvoted clock** was weighed again too. Letting it stay a witness unless the dissenters disagree among themselves fails in [run W](bug-outvoted-clocks.md), where they agree and are right. It has a test again: `known.outvoted-clock`.
