# A still queue on a guest's uplink made its frames late

All figures are simulated.

**How it showed.** Two guests start behind uploads on lines of 600 Mbit/s, with wall clocks 1.5 s off. Members played 79 of their frames late, by up to 16 ms. At 800 Mbit/s it was 13 frames.
None was late at 150 to 500 Mbit/s, where the queue is too long to be trusted, nor with right wall clocks.

**Cause.** No probe loads a guest's uplink, so a level round trip of up to 75 ms is taken to be even.

**Fix.** What a guest sends stays on the proof unless its wall clock and its host's are witnesses. What it plays is as before: the proof both ways served 11% of the pairs of `quick/far-guests`.

**Test.** `StillQueues.OnAGuestsUplinkMakeNothingLate`, and `AGuestsLastHop.ButNeverForSendingWithoutAWitness`. Three tests of `AGuestsLastHop` that expect an even hop for sending now have right wall clocks.

**Cost.** With wrong clocks, half of that hop's round trip comes off the deadline, up to 37 ms.

| pairs served | before | after |
| --- | --- | --- |
| `browser-call` | 100% | 99.99%, for 1.4% more upload |
| `browser-small` | 100% | 98.7%, for 3% more |
| `quick/far-guests` | 100% | 100% |
| two mobile cameras whose town's hosts die | over 96% | **83%** |

The last was an ordinary test, and fails on all of six timings. It is `known.far-guest-with-wrong-clock` now, with its limits as they were, and an ordinary test plays it with right clocks. A late frame is the worse bug.
A load that the page sends would win those pairs back, but would not show a queue on a line as fast as these.

**Part of that cost was needless.** A standby took the proof for its whole round trip, though the queue that is in doubt stands on the guest's uplink, and so is no longer than the round trip to its nearest host.
The guest already tells each node that bound. With no witness, only that now comes off the round trip, as it does for a member whose line has not been shown idle. The two mobile cameras serve 90% of their pairs, for 83%.
The test is `AGuestsLastHop.WithoutAWitnessLosesOnlyWhatANearerNodeLeavesInDoubt`. The rest is the mobile last mile itself, 20 ms each way, so `known.far-guest-with-wrong-clock` stays.

Two ways to win that back were thought through, and not built. A load from the page shows a line idle only by overrunning it, which breaks promise 4.
A key frame is such a load for free, since an idle line drains it at once and a standing queue does not. But a browser's congestion windows spread a key frame just as a thin line does, so a fast line with a queue would pass.

**What is left.** Clocks that are wrong by less than the round trip pass for witnesses. That is [the lopsided path](bug-late-on-lopsided-paths.md).

**Found by** reading.
