# Keeping promises while upload is short

The [price rule](rates.md) was stable, and rate-swing still failed on two seeds of five, as did four of our own scenarios. None of the
causes was the rule. Each was found by printing, for every 200 ms of a 100-peer cut of the scenario, misses beside prices, targets, queues
and requests. "Harsh" means `--wake-ms 2 --stall-ms 0.5`, which is close to real processes. Repair and parity were being rebuilt in the
same hours, so only figures side by side are of the same code.

Later work is in [steadiness](steadiness.md), [weak sources](weak-sources.md) and [thin relays](thin-relays.md), whose figures replace those below.

## The first five seconds
Strong relays shrink from 75 to 25 Mbit/s. A pair may miss 2.1 s of frames in all of rate-swing and still count as served.

| seen | cause | now |
| --- | --- | --- |
| The price was right 0.6 s after an untold shrink, and targets followed 0.9 s later | two averages and a fixed wait | The shortfall is summed over time (Page's test), so a large fall is believed in 0.3 s and a small one slowly. The target then jumps. |
| 3 to 4% missed for 2 s *after* the queues had gone | viewers had grown cautious, and caution fell only with each request that they no longer made | Its steps grow with it. |
| The price dipped to 226 just after the cut, and then rose to 280 | gateways leant on their neighbours' *headroom*, which is stale as soon as sources respond | They compare prices: 242. The rest is the real load of handovers. |
| It rose by a tenth for 2 s, and settling took 4.1 s | each key frame made an encoder seem to follow its old target again | That estimate moves only towards the target: 1.3 s. |
| With ten times the round trips, it fell to 180 on its way to 305 | load was counted as it left a queue of over a second, and cameras' rates as they entered | Both as they enter: 221. |
| One gateway gained viewers while at 1.5 times its upload, then reached 3.7 as they all asked for repair | it went on advertising, and handed over one stream each half second | It stops advertising and sheds several at once. Those behind symmetric NATs are sent to another open peer. |
| In a meeting of 24, rates leapt back to 400 and 76% of a second's frames were missed | at the cut rate each source could afford to serve everybody itself, so no gateway was left to name a price | That choice goes by the full rate. |

**Parity was counted wrongly twice.** A 12 s average remembered an overload's parity, so `cameras-together` ran at 240 kbit/s, and creeping up, where 269 fitted. An average
that rose slowly and fell quickly cured that, until parity was given a budget and began to fill whatever room there was: prices then crept
*down* by 9% in 15 s. Only repair is counted now, and 4% for trunks.

**Not cured.** An untold shrink still costs everybody half a second of frames, and phones 0.8 s. The gauge needs 0.2 s to see the queue,
and as long again to drain it. Keeping viewers from leaving slow gateways meanwhile changed nothing (94.8% on time against 95.0%).
A milder form of that, a second's pause after most gateways were slow, went in with the faster shedding and was not measured alone.

## How full may relays run?
100 peers at fixed rates, harsh. Load is what the price goes by, and so leaves out most parity.

| uplinks | load | served, before the parity budget | after |
| --- | --- | --- | --- |
| all about 25 Mbit/s | 0.73-0.74 | 99.8% | 100% |
| | 0.77-0.78 | 98.6% | 99.3% |
| | 0.81-0.82 | 24% | 96.6% |
| a quarter of them three times as fast | 0.79-0.81 | 11% | 100% |

So full rate is possible at 1.5 times demand, and it is now kept there: 100% served and 99.89% on time. At 1.43 times it is cut. We first
tried to get there by raising the load below which nothing is cut, from 0.78 to 0.82. That failed badly: in an overload many frames never reach
the relays, the load reads 0.80, and `quick/rate-swing` sat for 3 s missing 6 to 14%. Forty cameras starting look just the same (load 0.83 and
queues of 33 ms, against 0.80 and 25 ms), except that it passes in 2 s. So a gateway makes no deep cut in its first 3 s. The price of this is that such a
meeting, once something does tip it over, stays cut.

A goal of 0.70 while cut broke promise 3 for phones just after a grace, so it is 0.65. On relays of 4 Mbit/s that missed 2% of frames, where 0.57
missed 0.15%, so thin relays get a lower one.

**Against the best fixed rate.** With `rate-swing-200.toml` short from the start, prices off and harsh timing, 320 and 335 kbit/s keep promise 3
and 350 does not. Prices chose 288, which is **82 to 86% of the best, short of the aim of 90%**. We kept the margin, since it is what drains
the queues after a change.

## Narrow crossings
In `narrow-crossing.toml` eight hidden cameras reach the meeting through one open peer of 12 Mbit/s. We had blamed parity for its 68% on time. In fact that peer was also
the gateway for their 33 local viewers each. It did hand them over, and they all came back: its successor avoided it, though it was the only way to the source, and
its trunks' viewers made it look the senior gateway. With both mended the meeting was 99.7% on time, but the peer was still overfull, and its own walled viewers
played as little as 32%. Its price now allows for them.

The price of one uplink wanders by a fifth or more, as twin gateways, direct copies and control traffic come and go, and no target that follows it is steady. Counting direct
copies for nothing, and limiting them instead, drove the hidden cameras to their floor and steadied nothing. So that price is simply held until it is far out.
`many-bottlenecks.toml` then settled in 1.8 to 5.1 s on four seeds, where it had taken 11 to 18.

It still breaks promise 3 on about half of the seeds, for its four cameras on 0.9 to 1.3 Mbit/s. Such an uplink holds the stream and 100 to 200 kbit/s of control, but not a trunk's parity, and 2 to 6% of
frames are missed. Lowering their goal from 0.75 to 0.65 did not look worth it: it cut a source with 3 Mbit/s to 340. This is not impossible, only unsolved.

## Applications that misbehave
Whole meetings of 24 with an untold shrink from 12 to 5 Mbit/s, judged, in `tests/sim/rates_test.cpp`. They settle in 6 to 8 s, but keep promise 4.

| | targets | missed once settled |
| --- | --- | --- |
| as they should be | 192 | 0.1% |
| every encoder a second late and 20% over | 153, so 184 produced | 0.1%, and no frame is policed |
| one application sends 2 Mbit/s whatever it is told | 183 | 0.1% of the others' frames; four fifths of its own are refused |

With `--encoder-layers`, every narrow viewer in `short-downlinks.toml` kept all four voices, took 3 to 10 cameras at half their frame rate, and was told that the rest were shed.

## Results
`rate-swing.toml`, simulated. It was not run on real processes again. Every run exited 0; the scenario asks for 6 s, for 230 and 210 kbit/s, and for a fairness of 0.9.

| seed | timing | served | worst pair | settles, s | lowest rate: told, untold | least fairness |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | usual | 99.92% | 99.45% | 3.0 | 274, 252 | 0.97 |
| 2 | usual | 99.97% | 99.53% | 3.0 | 281, 259 | 0.98 |
| 3 | usual | 99.80% | 99.53% | 3.2 | 276, 262 | 0.97 |
| 4 | usual | 99.76% | 99.57% | 3.1 | 278, 256 | 0.96 |
| 5 | usual | 99.12% | 99.57% | 2.9 | 279, 256 | 0.97 |
| 1 † | harsh | 99.65% | 99.33% | 2.4 | 274, 239 | 0.98 |
| 2 | harsh | 99.94% | 99.49% | 2.9 | 281, 261 | 0.98 |
| 4 | harsh | 99.72% | 99.49% | 3.1 | 280, 255 | 0.97 |
| 5 | harsh | 98.42% | 99.53% | 2.9 | 279, 260 | 0.97 |

† before "rate: cameras that start into a shortage start a little lower still".

**The aim of settling within 2 s is missed.** The likely last to settle are the six cameras that start into the shortage: they go by a low guess for 2.5 s. That guess is what keeps
promise 3 when forty start together. A half-size copy of `cameras-together`, with relays of 9 Mbit/s, still broke it on two seeds of four, at 97.9%, and is not among the tests.

| scenario | seeds that exit 0 | |
| --- | --- | --- |
| `quick/rate-swing` | 8 of 8 | settles in 2.1 to 4.4 s |
| `narrow-crossing` | 3 of 3 | 99.96% on time; the hidden cameras at 167 to 177 kbit/s |
| `cameras-together` | 3 of 3 | settles in 2.9 s |
| `short-downlinks`, `no-room` | 1 of 1 each | speech 99.95% on time or better |
| `many-bottlenecks` | 1 of 2 | a weak camera's worst pair played 97.2%; its quick copy is listed as unmet |
| `long-loop` | 1 of 2 | promises hold, but it settles in 6.0 and 6.9 s: the price rebounds by a third some 4 s after the cut |

## Against the best fixed rate, again
`rate-swing-200.toml` for 35 s, with its strong relays at 25 Mbit/s and all 40 cameras on from the start. For the fixed rates, prices and shedding were off. This is the 200-peer version only, at about commit a7d1738.

| rate, kbit/s | seeds | on time | worst pair | promise 3 |
| --- | --- | --- | --- | --- |
| **by price: 293 and 290**, for the lowest source | 1, 2 | 99.99% | 99.2% | kept |
| 320 | 1, 2 | 99.99% | 99.3% | kept |
| 340 | 1, 2 | 99.98% | 99.2% | kept |
| **360** | 1, 2 | 99.98% | 99.2% | kept |
| 380 | 1 | 96.4% | 65% | broken, worst for phones |
| 400 | 1 | 91.4% | 41% | broken |

**The ratio is 81%, and as little as 77% if the true limit is just under 380. The aim of 90% is missed, by more than before.** Relaying has grown cheaper and the best fixed rate has risen with it, while the goal after a cut stayed at 67 to 72%.
That margin drains the queues after a change, and the cliff is steep: a twentieth more rate takes the worst pair from 99% to 65%.

Higher goals were then tried on the whole of `rate-swing-200.toml`, three seeds each, at 1148763. All nine runs exit 0.

| goal while cut, with no slack | lowest rate in the first dip | of 360 | on time, worst | pairs served, worst | slowest settling |
| --- | --- | --- | --- | --- | --- |
| **0.67, as it is** | 294 to 296 | 82% | 99.38% | 100% | 1.9 s |
| 0.72 | 317 to 322 | 88% | 99.23% | 98.3% | 2.2 s |
| 0.76 | 336 to 339 | 93% | 99.24% | 97.6% | 2.2 s |

So the aim can be met there, at a cost in the main number. It was not adopted: it has not been tried at full size, nor on thin relays, where [higher goals broke promise 3 before](thin-relays.md#taken-back).
