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

**An attempt to win the pairs back.** In `browser-call`, seed 48503, three quarters of the unserved pairs watch one camera, whose uplink carries 2 Mbit/s. Its key frames need 60 ms there, and the proof takes 25 more.
The still queues that the lab can make stand on fast lines. So a host was made to trust a level round trip with no witness if the uplink is thin: if five frames of over 3 kB had all come 4 ms older than the youngest small one.

| with no witness | the two mobile cameras: pairs served, seeds 1 to 3 | late frames behind the still queue, 3 seeds | and with 6 ms of jitter, 6 seeds | and by TCP, 6 seeds |
| --- | --- | --- | --- | --- |
| the proof | 90.5, 84.1, 97.4% | 0 | 0 | 0 |
| 6 ms less than the proof | 93.1, 86.2, 98.9% | 0 | 0 | 0 |
| 11 ms less | 93.7, 86.8, 99.5% | 0 | 0 | 0 |
| an even hop if the uplink is thin | 98.4, 93.1, 100% | 0 | **66** | **19** |
| an even hop always | 98.4, 92.6, 100% | 228 | 281 | 444 |

The thin rule wins all of the pairs back, but a fast line can pass for a thin one under jitter or by TCP, and frames are then late. A thin line can hold a still queue too, which the lab cannot make.
A fixed credit wins only a third, and nothing shows that it is ever due. Neither was kept.

**What is left.** Clocks that are wrong by less than the round trip pass for witnesses. That is [the lopsided path](bug-late-on-lopsided-paths.md).

**Found by** reading.
