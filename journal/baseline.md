# The baseline: network coding by the textbook

Before choosing routes by delay, we built what network coding gives by itself, to learn what must be beaten and why.
It is `tidemesh-lab sim --design textbook`, in `lab/rivals`, and it runs on the same links, paced uplink, coder and playout
as Tidemesh, so only the shape differs.

Each receiver draws three parents for each stream, at random with odds by upload. Parents push it random combinations
without knowing what it holds: between them, a frame's symbols and one spare. Nobody asks for repair, and sources stay at
their full rate.

## The figures
Commit **82620ae**. Simulated, seed 1, each scenario at its full length.

| | daily-call | shared-relays | slow-tail |
| --- | --- | --- | --- |
| **`served_pairs`** | **51.4%** | **32.6%** | **47.7%** |
| `on_time` | 88.9% | 84.2% | 88.9% |
| ... of key frames | 61.6% | 44.4% | 62.1% |
| `watchable` | 52.2% | 35.4% | 50.7% |
| `speech_on_time` | 95.6% | 98.9% | 97.4% |
| `delay_p50_ms`; `delay_p99_ms` | 86.5; a miss | 88.0; a miss | 88.6; a miss |
| `upload_per_useful` | 1.78 | 1.88 | 1.78 |
| `useless_share` | 30.4% | 29.4% | 30.2% |
| wrong, misordered, late, unreported, over the cap | 0 | 0 | 0 |

Promises 1 and 2 hold, and no cap is breached. Promise 3 is broken in all three.

## Why it fails
- **Depth.** The median shortest path in the daily call is 32 ms, and the median frame takes 86. Every random hop crosses the
  country and pays two last miles. A source on a fast link feeds more relays itself, so its mesh is shallower: 87% of the
  pairs of office cameras are served, and 42% of those of cable cameras.
- **Wasted combinations.** Three bytes in ten raise no rank. A blind parent cannot tell the 4% of frames that need the spare
  from the rest. In shared-relays, with upload of only 1.8 times demand, that keeps uplinks 80-85% busy and the tail collapses.
- **Key frames.** One is three to six times the usual size, and reaches all of a relay's children at once. Four in ten are
  missed, and each spoils two seconds: hence 89% on time but 52% watchable.
- **Slow relays.** When eight busy relays in slow-tail turn slow, on-time falls from about 89.5% to about 87.5%, and stays there until
  they recover. Blind push neither notices in time nor has anywhere better to go.

## Making it as good as it can be
A weak rival proves nothing. These are runs of the daily call cut to 17 s (2 s scored, 1.3 million frames), each with one
setting changed from the first row. They were made shortly before that commit, which still has those settings as `--tune textbook.…`.

| change | served | on time | p50 ms | upload per useful | kept |
| --- | --- | --- | --- | --- | --- |
| each member relays an eighth of the streams; recode at full rank; up to four hops | 39.9% | 88.6% | 87 | 1.82 | |
| every member relays every stream, as the textbooks have it, up to seven hops | 14.4% | 60.0% | 109 | 1.90 | |
| ... a quarter of the streams | 31.6% | 86.2% | 89 | 1.81 | |
| ... a fourteenth | 38.9% | 88.1% | 87 | 1.83 | |
| two parents | 33.5% | 81.3% | 93 | 1.88 | |
| at most three hops | 41.6% | 88.6% | 87 | 1.81 | yes |
| recode as soon as a symbol comes | 52.1% | 89.2% | 88 | 1.85 | yes |
| half a spare, and requests for repair | 9.5% | 67.7% | 110 | 1.91 | |

The largest gain is a step away from the textbook: relaying few streams to many children makes the mesh shallower. Receivers
that miss frames also swap their slowest parent every 2 s, which is already a crude choice by delay.

Two guesses were wrong:
- That a source should keep upload free for its key frames. On call-200, lowering the share that it gives out from 85% to 40%
  and 25% took on-time from 97.1% to 89.1% and 83.1%. Depth costs more than the queue does.
- That asking for repair must help. With three parents at very different distances, a receiver cannot tell a lost symbol from
  a slow one. On call-200, adding requests took upload per useful byte from 1.74 to 2.37, and on-time from 89% to 78%.
  (That was before parents learned to ignore a request that crossed its symbol: see [servers.md](servers.md).)

After that commit, a test with crashed relays showed receivers stuck with parents whose early combinations all repeated each other.
Since 86facd1 a receiver takes three different parents and drops one that repeats. In the 17 s run that gives 50.0% served and
91.2% on time; four parents give 45.5% and 89.8%.

## That commit's own design

That commit also holds an early Tidemesh, with the first fixes against [overload](overload.md) already in, and that is the `baseline` row in
[the results](../docs/results/README.md). On the daily call it plays *more* frames on time than the last version before [guardians](guardians.md) did: 99.982% against 99.968%. It also breaks promise 3,
wastes 5.3% against 4.7%, and has a worst receiver of 137 ms against 135. In between, parity had been cut back to fit under 5%, and clocks made to claim less, after
that version was seen to play late frames. We did not work out how much of the difference is due to each.

## Against 5122098a, seed by seed

The daily call, simulated. Each commit ran its own `tidemesh-lab sim`. Each cell is seed 9401, 9402, 9403.

| | served, % | worst pair, % | freeze, ms | p99, ms | upload per useful | useless, % |
| --- | --- | --- | --- | --- | --- | --- |
| 82620ae | 99.97, 100, 99.87 | 97.40, 98.89, 96.73 | 542, 340, 638 | 120.1, 117.3, 121.0 | 1.211, 1.208, 1.220 | 5.68, 5.50, 6.37 |
| 5122098a | 100, 100, 100 | 99.26, 99.41, 99.55 | 148, 153, 148 | 117.0, 116.3, 118.1 | 1.254, 1.252, 1.259 | 4.80, 4.68, 5.17 |
| `sfu-datacentre` at 5122098a | 2.18, 0.43, 1.10 | 0, 0, 0 | - | missed | 2.362, 2.823, 2.666 | 25.40, 23.95, 25.53 |

We expected the server to serve every pair, as it did at d969bb8. [Two rules of a member had crept into it](servers.md#when-it-broke).
