# Parity, requests and mixes

*This is the first design. Its rule of cost stands. Its requests, mixes and rationing were replaced: see [last-moment](last-moment.md), [guardians](guardians.md) and [parity-budget](parity-budget.md).*

**The problem.** At 2% loss a hop, one frame in 18 reaches its viewer incomplete. A spare on every frame costs 54%. A request costs nearly nothing, but takes a
round trip that a viewer across an ocean, or behind a 25 ms last mile, does not have. The daily call allows 5% useless bytes in all, and a watchable
share of 98% needs about 99.93% of frames on time.

## What was chosen

One rule for every hop: send a spare if the harm that it is expected to prevent, counted in symbols, is more than it costs. Harm is the viewers who
depend on the subscriber, times the chance that asking would fail or come too late. That gives a gateway one or two spares, most viewers none, and a
frame that is already late some, with no special cases. Viewers correct the model by bidding when they really miss frames, or get too many near the deadline.

Requests alone, a spare on every frame, no mixes and no recoding are compared in [the older results](older-results.md#what-each-idea-is-worth).

## Where the useless bytes go

Traced in the daily call before mixes, at 5.8% useless: 2.5 points were spares for the tenth of viewers on slow links, 1.55 spares on trunks, 1.25 the second answer
to a last request, and the rest small. Worked out per miss prevented, the second answer costs about 25 symbols, and the others 100 to 300.

## What we guessed wrong

- **That mixes would be a large gain.** A gateway has only three streams, a mix is as long as its longest part, and it fails if two parts have a loss.
  In a 300-peer call they took useless bytes from 5.2% to 4.8% at the same on-time share. That is worth having under a 5% limit, and no more.
  Mixing all streams at a third party, as the design study does, adds a hop to those who have no time for one; it was not built.
- **That a request soon after a frame has crossed it.** Ignoring those also ignored most real ones on direct paths, and the 16-peer call played only 99.1%.
- **That the two ends could each keep their own margin.** The gateway allowed 4 ms and the viewer 7. Pairs in between got neither parity nor a request, and
  played 96%. The margins now overlap, both count the clock's real uncertainty, and a request is sent even when it may be too late.
- **That gateways near their source need no parity.** Without it useless bytes rose, from 5.7% to 6.2%: a frame that is repaired at the gateway is late for
  fifty viewers, and then each of them needs a spare.
- **That heeding every miss is prudent.** Chance misses bought parity worth 1.2% of all bytes. Only the third in a few seconds does now.

## The worst receiver

That is always somebody with a 50 to 60 ms round trip to their gateway, 4% of whose frames need it. Only parity moves their 99th percentile, and it is dear:

| bid to keep the tail under | worst receiver's p99 | useless |
| --- | --- | --- |
| 138 ms | 137 ms | 4.8% |
| 135 ms | 135 ms | 5.2% |
| 127 ms (an earlier version, without mixes) | 132 ms | 9.0% |

So a viewer aims for 133 ms while little of what it gets is wasted, and settles for 139 ms when much is. Where that line lies is a real trade, and no setting
passed both the daily call (5% useless) and `shared-relays.toml` (135 ms, 4% useless) on all five seeds:

| a viewer gives up between | daily call: worst p99, useless, seeds passed | shared relays: worst p99, seeds passed |
| --- | --- | --- |
| 7 and 14% waste | 135-136 ms, 4.0-5.01%, 4 of 5 | 136-141 ms, none |
| 19 and 22% | 134-135 ms, 4.2-5.2%, 3 of 5 | 134-136 ms, 3 of 5 |

The daily call is the job, so we stayed near the first, at 9 and 18%.

Heeding bids behind busier relays (up to 82% rather than 72%) was tried last, on five seeds of each scenario. Promise 3 then broke on no seed of `shared-relays.toml`
rather than two, and on one of `storm.toml` rather than three. But the worst seed served 93.3% of pairs in `slow-tail.toml` against 95.5%, and 98.9% in `thousand.toml`
against 99.9%. It was left at 72%. Heeding them only where the spare leaves from the gateway's own uplink might give both.

The aim of 99.99% at 1.15 bytes per useful byte was not reached. Headers and seals alone are 1.10, repair that is really needed adds 0.035, and control 0.01.

## Far phones under runs of loss
In a 151-peer copy of `slow-tail.toml`, phones across the Atlantic missed 1% of small frames that their gateway had in good time. There was no
time to ask, and the only cover was a mix, or a spare that fell back to the direct path. One run of losses took the frame and its cover together.

| tried, on one seed | served | worst pair | phones on time |
| --- | --- | --- | --- |
| as it was | 99.67% | 97.0% | 99.43% |
| a real spare in place of a mix | 99.88% | 97.2% | 99.54% |
| the spare may take a 30 ms detour to get another path | 99.81% | 97.6% | 99.51% |
| both | 99.98% | 98.0% | 99.55% |
| both, and a miss counts 2.5 times | 99.25% | 78.0% | 98.94% |

More parity was worse, not better. Where a region had lost three strong peers, the two changes together cost about a point of served pairs,
so they apply only while relays are under 66% busy. What is left of the gain is small: on two seeds, peers on slow links went from 99.5% to 99.7% on
time, and phones did not move. A higher floor under the parity ration did nothing for the overloaded region (88% served at 0.03, 0.12 and 0.25).

A peer whose own last mile turned slow judged its gateways by their present round trips against its nearest neighbour's old one, and left them all.
With both measured alike, the longest freeze in that event fell from 3.6 and 3.8 s to 1.3 and 1.0 s.

## What coding is worth

On the daily call, little: with gateways that only forward, 99.962% of frames are on time against 99.968%, and mixes save 0.013 bytes per useful byte and no
misses. A frame is two packets, so there is little to choose among. Striping (92.9% of pairs served without it) and requests (82.2% without) are what carry the call.
Coding earns its place where losses come in runs: `slow-tail.toml` serves 96.2% of pairs, against 93.7% without recoding and 95.0% without mixes, on one seed.

With [guardians](guardians.md) the verdict on coding is different. On the daily call mixes now take the 99th percentile from 116 to 110 ms, for 0.003 bytes per useful byte, and `slow-tail.toml` breaks promise 3
without them. Recoding at gateways is still worth little: 99.985% of the daily call's frames are on time without it, against 99.991%, and `slow-tail.toml` does as well either way.
