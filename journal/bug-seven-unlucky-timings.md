# Seven tests that a change of timing turned red

**[Five are ordinary tests again](#traced), unchanged, and two are open.** Wide datagrams, speech first, quicker vouching for links and the keepers' offers all changed the simulator's timings at once.
These then failed on their own timing. Each was played on others (`TIDEMESH_SHAKE_US`).

| test, and what it became | how it fails | timings that fail at 08790707 | at c5b42f8d, its own included |
| --- | --- | --- | --- |
| `frames.quick/long-loop`: promise 3 is `open` in its floors | a camera's farthest viewers play 97.2 to 97.6% | 0 of 4 | **4 of 5** |
| `call.nasty/lopsided`: `known.lopsided` | one camera gets across 97.6% after a grace | 0 of 4 | 1 of 5 |
| `call.quick/cameras-together`: `known.cameras-together` | one mobile pair plays 97.9% | 0 of 4 | 1 of 5 |
| `call.nasty/mostly-walled`: `known.mostly-walled` | a target is 11% off its mean | 0 of 4 | 1 of 4 |
| `ChaosSeed` 9, for promise 4: `known.chaos-9` | a stopped camera starts again | 2 of 8 | 2 of 8 |
| `Blackouts.ACameraThatADipHadStarved…`: `known.whole-after-a-dip` | it is back at full rate about a second late | 1 of 8 | 1 of 8 |
| `Findings.TheDeathOfAGateway…`: `known.gateways-freeze` | a freeze of 336 ms, against 333 | not played | 2 of 5 |

**The first is a regression.** It was already red at 59fb2030, so begin with the wide datagrams. The fifth and sixth are old bugs whose tests passed by luck. For the rest the counts are too small to say.
Each may now fail only as above, and never by a frame or a cap. Choosing a timing on which they pass would have hidden them.

## Traced
We had blamed the wide datagrams, and no trace shows them. Two causes were old, and are mended.

| test | cause | timings that fail now |
| --- | --- | --- |
| the gateway's death | **Mended.** The viewers' subscriptions send the standby to the source before its own verdict on the gateway. It then asked for no earlier frames, and lost one or two that could still be played. | 0 of 6; the longest freeze is 276 to 324 ms |
| the camera after a dip | **Mended.** A probe suspected a better line, and the next waited 3.5 s for room that only a lull can make. A round that waits now ends when a lull is due. | 0 of 6 |
| `quick/long-loop` | Not mended. In the shock, viewers flee to gateways 250 to 400 ms away. There they have no time to ask, and spares cost a thousand times their usual price, so they miss 4 to 10% of frames for 10 s. | 1 of 3 on a draft; it holds on its own timing |
| `nasty/lopsided` | Not mended. A camera's uplink shrinks to 2.7 Mbit/s, which its trunks fill at full rate. It then sends no spares, and 4% of frames are missed until a deputy has taken over. | 0 of 9 |
| `nasty/mostly-walled` | Not mended. A target follows a noisy limit, and rests wherever that is when its time is up. It rested 8% above the mean, so the next dip was an overload. | 0 of 9 |
| `quick/cameras-together` | **Open.** A phone's misses are mostly in its first second, behind a full gateway, while its new link's clock takes off 10 ms. | 2 of 5, one by `settle_s` |
| `ChaosSeed` 9 | **Open.** Behind a buffer of 10 ms and under 20 ms of jitter, twenty probes tell nothing. Then one that is good to a sixth reads a third of the line, at 14 s, and the camera stops. | not shaken |

**A mend of `long-loop` was taken out again.** A path with no repair cost more by the root of the viewer's loss weight. `long-loop` then failed on 1 timing of 10, but a phone in `quick/rate-swing` missed 2.4 to 2.7% after a shortage,
whether the weight counted for all paths or only for far ones. Without it, `overload/shock-75` plays 98.95% against its 99 on its own timing, and holds on four others. It held on all five before the probes were changed: see [its trace](bug-phone-takes-a-far-gateway.md).

The third to fifth are back since they hold, the last two on nine timings with that weight and on their own without. Their causes remain, so they may fail again.

## One whose workload changed

`ARelayThatCorruptsOnlySpeech.IsDroppedToo` failed on 5 of 8 timings. With [speech first](speech-first.md), gateways among 45 members send nearly all speech themselves, so the liar had too little to spoil to be found out in 20 s.
It now has 90 honest members, with the same seed, limits and assertions, and holds on 10 of 10 timings. A second reader checked that. A relay that seldom gets speech can still spoil about three frames each time.

## One that was no luck

`StillQueues.OnAGuestsUplinkMakeNothingLate` played 37 frames up to 14 ms late. The new [probe of a guest's uplink](large-tiles.md#the-uplinks-probe) passed behind an upload on a line of 600 Mbit/s, where its load raises no queue that shows.
A probe now proves only what level floors do: no more than 75 ms, less the queue that the guest's other lines allow for. The test is unchanged, and holds.
