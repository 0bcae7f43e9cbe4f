# Who gets parity when there is not enough

**The problem.** Parity was rationed by utilisation alone: past 66% busy, every harm counted for less, and past 72% viewers' bids were ignored. That stopped parity from
[burying the relays](overload.md), but it starved the wrong people. In `slow-tail.toml` two phones in London played 93% of their frames, and curing them would have taken 2% of the region's upload.
Heeding all bids for longer had been tried, and served fewer pairs.

## A budget, which acts as a price

Each distributor now limits parity to a *share of what it sends*: all that is wanted while it and its relays are idle, a half at 60% busy, 4% when full. While it spends more, every harm is
scaled down, so what is left goes to those who bid most. A few in trouble get all they need however busy it is. Trunks have a budget of their own, which yields only to the sender's own uplink.

With [guardians](guardians.md) alone, 59 pairs of `slow-tail.toml` broke promise 3 on seed 1, and 97.5% were served. With the budget, and with guardians that stretch every ward's
interval rather than turn the latest away, none did on seeds 1 to 5, and 99.7 to 99.96% were served.

- **The first limit, 70% on an idle uplink, was too low.** A gateway whose viewers are all phones rightly sends more, and a pair in `uneven-call.toml` played 97.2%.
- **An idle meeting can afford to value a miss three times as much.** One-symbol frames were left bare at 2% loss, which is half of promise 3's allowance for some cameras.
- **Giving up direct copies as a gateway's uplink fills** did nothing (99.52% against 99.50%), and twice as much did harm. It was taken out.

## Downlinks

With every downlink only 1.6 times what is watched, no pair was served: key frames that coincide queue for some tens of milliseconds, that looks like a need for parity, and the queue then never drains.
With no parity at all, every pair was served. So the cure is only to see it.

| who judges, and by what | served | |
| --- | --- | --- |
| the gateway: round trip 12 to 26 ms over its least | 75% | |
| the same, 4 to 10 ms, and slow to forget | 99.6% | but that is the ordinary jitter of `slow-tail.toml` |
| the viewer: delay in, less delay out | 82-86% | a standing queue moves the clock's offset, and then shows equally both ways |
| the viewer: the least of five delays in | 81-90% | a link's baseline soon swallows the queue |
| **that, or for how long datagrams have been coming back to back** | **99.6%** | needs no clock, and ignores jitter |

The viewer tells its gateways the result, and scales its own mixes by it. The daily call's phones read under 1.5 ms, and rationing begins at 3.
The worst pair in that meeting still plays 96%, which breaks promise 3. At twice what is watched all is well.

## Bids for the tail

A viewer also bids when over 0.7% of its frames come late in their deadline. On real hosts that was bistable: the same 100-peer call sent 1.23 bytes per useful byte in some runs and 1.39 to 1.51
in others, with the old code as with the new. A little more jitter puts every far stream in the tail, and each then gets a spare on every frame. This is probably the 7% of useless bytes that real runs
had and simulated ones did not. Guardians shorten the tail for far less, so those bids are now heeded only by a distributor that is under 45% busy. Three real runs then gave 1.24, 1.25 and 1.24.

## The first four seconds

Heeding bids under load had a cost that we missed at first: the misses of a stream's first seconds, while routes form, left bids that took 14 s to fade. `shared-relays.toml` had 6.7% useless bytes
from 15 to 23 s. Those misses no longer count, and it has 2.6%.

Bids were also ignored for any camera whose rate had been cut. With a budget that is needless, and it cost a few slow viewers promise 3: a half-size `cameras-together` broke it on 3 of 4 seeds, and now does on one.
