# Narrow crossings, and false shortages

Two sides of a meeting may meet only through a few members, the **bridges**: an island whose one link to the mainland is at the emergency office. Every stream
should then cross once, and the cameras should share the bridges' uplinks equally.

## The test
`bench/crossings/draw.py` draws 40 to 60 people, 12 to 38 cameras, speech on each side, and one to three bridges. The sides are cut apart at 7 s. At 20 s the bridges
narrow from two or three times the cameras' full rate to 1.1-1.35 times, told on odd seeds and untold on even ones. A crossing *holds* if rates settle within 5 s, add up to 60% of
the bridges' upload, and each side then plays 98% of the other's video and of its speech. We developed on seeds 1-12, and report 201-210.

We changed the family twice before reporting.
- It first had bridges of 2 to 3.5 Mbit/s. Control traffic takes about 300 kbit/s of each, and headers and signatures 45 of every stream, so 60% left nothing for a key frame or a repair.
  Bridges are now 4.5 Mbit/s or more. **Thinner ones are not measured, and will not reach 60%.**
- The cut first fell at 5 s, before the last islanders had joined. Their invitation names only the mainland, so they never did.

## What failed, in the order found
| what we saw | why | the rule now |
| --- | --- | --- |
| With prices alone, streams took 8 s to cross, one never did, and rates went to the floor. | A gateway that was cut off tried its neighbours one by one, and each that succeeded brought a copy of its own. | It asks its links who has the stream (`Seek`, `Ways`). The smaller of two that cross takes it from the larger, by the usual cost of a path. |
| One copy became three as the bridge narrowed, and stayed so at 140 kbit/s. | Ways were compared by the age of frames. The bridge's queue made the way through another gateway look late. | They are compared on idle links. A queue at a bridge delays all alike. |
| Rates fell only after 3 s. | A source waits that long for load to move away from a minority's shortage. | Load cannot leave a bridge, so its word ends the wait. The depth of the cut still takes a quorum. |
| Near full load, a key frame set off a second of misses, with up to 3 Mbit/s of repair on a line of 6. | Late frames called for parity, and symbols that were still queued were sent again. | A bridge with a backlog sends no parity, and counts what is queued as on its way. At about 75% of the crossing, video played went from 91-97% to 99%. |
| Untold crossings carried 49-54%. | The rule for proxies counts 1.7 copies of each trunk, and a share of control traffic for each camera. | A bridge counts what it really sends, and may fill 94% of its capacity. |
| Rates settled after 14 to 20 s. | Bridges found their new capacity a moment apart, and streams moved between them for nothing. | No balancing for 1.5 s after a capacity changes, nor for a gap of under two streams. |
| A gateway stayed on a bridge as an ordinary viewer, uncounted. | Its only cheaper way was the source. | A bridge's viewers try the source, and become trunks if they cannot reach it. |

A bridge prices its uplink as if its crossings were 2.5 times as large, so relaying and viewers go elsewhere before it narrows.

We guessed that the accounting was the main fault. Changing only the share that a bridge may fill traded one condition for another: at 85% of what control left, 3 of 6 held and no
untold one; at 95%, 1 of 6. The repair storm was what made a full bridge unusable.

## Results on seeds 201-210
**7 of 10 held, and the goal was 8.** At d212eee none did.

| seed | bridges | settles, s | share of the crossing | video played | speech played | video at d212eee |
| --- | --- | --- | --- | --- | --- | --- |
| 201 | 3, told | 0.5 | 66.1% | 99.4% | 100.0% | 9.5% |
| 202 | 2, untold | 4.3 | 59.5% | 99.0% | 99.6% | 0.0% |
| 203 | 1, told | 0.5 | 68.0% | 98.6% | 99.6% | 33.3% |
| 204 | 2, untold | 5.7 | 61.4% | 99.5% | 99.9% | 0.0% |
| 205 | 1, told | 0.0 | 74.7% | 98.6% | 99.0% | 50.0% |
| 206 | 1, untold | 1.6 | 61.5% | 99.4% | 99.8% | 12.5% |
| 207 | 1, told | 0.5 | 67.8% | 99.8% | 99.9% | 25.0% |
| 208 | 3, untold | 4.0 | 61.6% | 99.8% | 100.0% | 40.7% |
| 209 | 3, told | 0.6 | 70.8% | 99.5% | 100.0% | 32.6% |
| 210 | 1, untold | 1.8 | 60.5% | 97.9% | 99.1% | 0.0% |

All three misses are untold, and narrow: 59.5% of the crossing, 5.7 s, and 97.9% played. An untold bridge keeps about a tenth of its line for the error of its estimate, which leaves little
between 60% and full. In the first second after a narrowing, up to 40% of all frames are still lost.

Seeds 101-110 gave 8 of 10, and then 7 once datagrams had been made smaller, with three at 97.5-97.8% played. So a bridge now counts each camera as 1.24 times its rate, up from 1.2, and we
drew these fresh seeds.

## Beggars
`beg` is the lab's cheat that reports the worst shortage it can ([security](../docs/security.md#false-shortages)). Its own reports, forged ones and replayed ones moved nothing. But it
got honest viewers to report for it.
- It served a few trunks and told them that their trunk rate was 1 kbit/s. They passed that on, and their viewers heard it from "two" upstreams. Cameras went to their floor, and `beggars` served 95%.
  Now only a bridge's rate goes down a stream, and a viewer believes it only once it has failed for 2.5 s to reach such a source. With 1 s, one slow handshake and the beggar made a quorum, on 1 seed of 21.
- In a small meeting it was the upstream of half a viewer's cameras, and the viewer shed one. Now no upstream is believed below what another says.
- It told phones that it was a bridge. They tried the source, which their NATs rule out, and believed it. On seed 3 `beggars` served 22%. Only a source that the NATs allow now counts.
- On that seed, two beggars that each claimed a hundred times their uplink seem to have outweighed a region's other relays. No relay now counts for more than ten typical ones.
- We also closed two ways that we did not see it use: as a viewer's only upstream, and as a weak source's deputy.

`beggars` now holds on seeds 1-4. On seed 3 the two later beggars still take about 5% off some cameras, whose lowest mean is 389 kbit/s.

## How soon the rate answers
`full-lossy` and `full-slow-relay` are meetings of 30 whose cameras are already cut a little. At 20 s, every line loses 4% more, or the busiest relay falls from 24 to 3 Mbit/s, untold.
On seeds 1-3 the mean target was 5% down after 0.8, 1.2 and 0.8 s for the loss, and 0.8, 0.8 and **2.1** s for the relay. It undershoots, by up to a fifth, for about three seconds.
An earlier load meter, which learned the share of repair over 4 s, took 4.5 to 7.9 s for the loss.
