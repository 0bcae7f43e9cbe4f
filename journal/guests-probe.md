# Probing a guest's downlink

**Decision:** a host takes half a round trip off what a guest plays only once the guest's downlink has stayed level under a load. All runs are simulated unless they say otherwise.

## The problem
[The rule of level floors](guests-clocks.md) failed both ways. It believed a short queue that keeps still, so promise 2 was weaker for guests than for members.
And it never believed a round trip over 75 ms, so far guests stayed on the proof. That was the commonest cause of dark guests in `chaos --guests`: in seeds 9178 and 9216, hosts dropped every frame as too late for the whole call.

## Options
| | |
| --- | --- |
| Raise the 75 ms | It lets the longest still queues through. Not built. |
| Take the guest's own media for the load | Only a few pongs time the line before the media begin, and a standby has none. Not built. |
| **Time SCTP's acknowledgements before, under and after padding** | The page needs no part in it. The load doubles from 1.4 to 5.6 Mbit/s, since each host and standby probes, and the full load would freeze a slow line each time. |

A browser's window is too small under loss to load its uplink, so what a guest sends kept the old rule and its weakness, until [its lane was used](large-tiles.md#the-uplinks-probe). Since the two ways are now credited apart, a guest ignores both whenever a ping comes back in under twice the larger.

## Measured
| | |
| --- | --- |
| `browser-small`, seed 31 | 143 of 155 passes took four rounds, about 2 s, and the rest five |
| 27 real processes, with usrsctp for guests | 34 of 41 took four, and none over six |
| `quick/guests-clocks`, seeds 3 and 4 | no guest behind a download passed while it was hosted |
| the same with lines of 150 to 450 Mbit/s and buffers of 500 ms | none passed; the rounds that we read rose by 1.4 to 7 ms |
| `quick/guests-clocks`, seeds 101 to 108 | no late frame |
| seed 9216, with this change alone | the longest darkness fell from 35 s to 5.7 |

No real browser behind a real queue has been tried. Under 20 ms of jitter (seed 9143) eleven rounds did not decide, and the guest stayed on the proof.

## What we guessed wrong
- **That hosts could probe a few guests at a time, in the order they came.** In `browser-call` one guest waited 13 s. The furthest now go first, and twice as many at once. That was not measured by itself.
- **That a far guest would stay to be probed.** It moved for 10 ms of price, and began again each time. Beyond 90 ms a move must now gain 25 ms. Seed 9216 still has a guest dark for 8.7 s after a change of address.
