# Far viewers in thin regions

**The problem.** We drew 56 smaller copies of the agreed scenarios, on measured maps of America and Europe, two thirds of them with their upload scaled down with their cameras. Eleven broke promise 3.
In those, a frame that reached a gateway at 80 ms typically reached its viewers at 120.

**Method.** Four sets, each scored by the geometric mean of its runs' missed frames:

- **steady:** 13 of the worst of those meetings, without their faults;
- **faulty:** nearly the same 13, with them;
- **phones:** the 8 with two cameras on phones behind symmetric NATs;
- **small:** 20 everyday [chaos](chaos.md) seeds that break a promise with no fault at all.

Differences of a tenth are noise.

## Turning knobs gained nothing
| tried | set | missed, % | against |
| --- | --- | --- | --- |
| stronger gateways for every stream | steady | 0.094 | 0.088 |
| streams that have come far are handed to the strongest gateways, and near ones shed first (916508a) | steady | 0.090 | 0.088 |
| direct copies for 16 ms, always | steady | 0.087 | 0.088 |
| a floor under the parity budget's weight | steady | 0.089 | 0.088 |
| a starving viewer may bid four times as much | faulty | 0.360 | 0.303 |
| guardians are not trusted when their mixes would only just be in time | faulty | 0.328 | 0.303 |

We had expected most of the second row. But in such a region every gain of one stream is a queue for another: more parity makes frames late about as often as it saves them.

**Cutting the rate would help, and we do not.** With every camera held at its floor, 11 of the 38 everyday seeds that break a promise still do. But a camera that is cut serves nobody at full rate, a node cannot tell whether
its viewer is one to whom the promise was made, and a rate that answers to stray misses would not be steady. So prices still answer to load and queues, and not to misses.

## Looking at who subscribes to whom did
| seen | cause | now |
| --- | --- | --- |
| A phone's anchor had **37 trunks**, most of them lone viewers, and served them through hubs. | Late viewers go round their gateway if the source has room. That was the *phone's* room, passed on unchanged, and the phone had one subscriber. | Whoever feeds trunks reports its own room. |
| A phone on 2 Mbit/s sent its stream three times, and its frames left 20 to 40 ms late. | Those viewers chose the nearest of its three anchors, and each anchor then subscribed. | A weak source has one way in: its deputy, or its first anchor. |
| A viewer alone in its region lost up to 2.7 s of each camera that it switched to. | Its nearest neighbour was 46 ms away on the far side, and became its gateway. Going round waited a second, and then for a turn. | If no frame could be in time, and the source can take it, it goes at once. |
| A source on cable, 42% busy, sent far trunks through hubs that added 25 ms. | Direct copies stop after 9 ms, which is what a relay *on fibre* adds. | Where relays add more and time is short, the burst is as long as they would take, and a larger share of the uplink is kept for it. |

| phones | pairs served | missed, % |
| --- | --- | --- |
| as it was | 96.2% | 0.044 |
| one way in | 96.1% | 0.058 |
| **and the stand-in's own room** | **97.7%** | **0.036** |

One way in is *worse* alone, since the whole crowd then meets at one anchor.

| longer bursts | small: missed, % | served | steady: p99, ms | useless | the daily call's worst receiver, 15 s of one seed |
| --- | --- | --- | --- | --- | --- |
| as it was | 0.85 | 55.7% | 127.6 | 13.7% | 134.0 ms |
| 1.3 times the detour | 0.67 | 58.5% | 126.4 | 13.4% | |
| and 0.6 of the way to the largest share | 0.65 | 58.1% | 124.7 | 12.6% | 131.8 |
| twice the detour, and all the way | 0.53 | 60.1% | 125.4 | 12.0% | |

We took 1.6 and a half. The last row filled gateways so that their viewers lost their parity, in the two thinnest large meetings. That is a real trade: in the daily call, 0.8 of the way takes the worst receiver
from 131.9 to 128.8 ms, and the main number comes first. A longer burst alone gives it 1 ms.
With everything, 8 of the faulty set break a promise, where 11 did, but they serve 94.4% of pairs against 95.0%. `nasty/outposts` broke promise 3 on six seeds of six before, and on none now; `nasty/phone-cameras` on one, and none.

**Going at once first made a test worse.** A phone took its source's anchor, whose own way from the source was 90 ms, and stayed there playing 39%. The way through an anchor is a guess, so that still waits its turn, and is left if it proves hopeless.

## What is left
- **A stand-in can cut a whole meeting.** On 2 of 13 seeds of `nasty/detours`, and on one at 1148763, rates are cut with upload to spare. In the seed that we traced, one office is the shortcut for 14 cameras, fills up, and its price holds them all near 270 kbit/s. Those trunks could have gone elsewhere.
- **Too few open peers.** The idle relays that cannot reach a walled viewer hide from its gateway how full the others are, so parity is not rationed there.
- **Large frames on home lines,** three or four hops from their viewers, still come a few milliseconds late.
