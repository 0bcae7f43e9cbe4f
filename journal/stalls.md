# Wi-Fi stalls and busy laptops

A line or a process that stops for up to 100 ms loses nothing. It lets everything go at once, late. Three of our rules took that for something else.

- The watchdog took a stalled gateway for dead. A stalled viewer took all of its gateways for dead.
- A few very old symbols raised a stream's expected age and its deviation, so that there seemed to be no time to ask for repair.
- Each frame that was missed bid for parity, which is held up with the rest.

The detector and the announcement below have since given way to [a node's tail](peer-health.md).

## The rule

A node in a call hears something every millisecond or two. So it can tell its own stalls, as a silence of 16 usual gaps (`estimate/stall_detector`).

1. While it is stalled, it asks for no repair and judges nobody.
2. It announces the share of the time that it stalls, in two bits. Others count what exceeds their steadier neighbours' share as loss, which already makes a peer a less likely relay and a more distant
   gateway. The watchdog gives such a peer 80 ms longer. Capacity is not touched, so no rate is cut, and if everybody stalls alike nothing moves.
3. Ages far beyond the usual count only once they have gone on for 50 ms, and a frame that is missed beside them bids for nothing.

## Figures

One run each, so differences of a few points in pairs served are noise. *Hiccups* and *stalls* are `quick/daily-call` with half of its strong and cable members stopping for up to 100 ms, every
second or every two. *Wi-Fi* is `scenarios/lines/wifi.toml`. Each cell has pairs served, upload per useful byte and changes of route.

| | hiccups | stalls | Wi-Fi |
| --- | --- | --- | --- |
| before | 66%, 1.59, 1,607 | 89%, 1.54, 1,981 | 83%, 1.58, 1,492 |
| no requests or verdicts while stalled | the same | 90%, 1.54, 971 | 82%, 1.55, 885 |
| and announced | 71%, 1.61, 2,152 | 92%, 1.54, 1,110 | 87%, 1.52, 632 |
| and 80 ms of patience | 71%, 1.59, 676 | 92%, 1.53, 578 | 85%, 1.52, 324 |
| and outliers ignored | 76%, 1.58, 834 | 91%, 1.54, 586 | 91%, 1.47, 328 |
| **and no bids** | 70%, 1.54, 831 | 91%, 1.43, 582 | 90%, 1.24, 301 |
| stalls count three times, with bids | 68%, 1.60, 3,628 | 87%, 1.57, 2,682 | 91%, 1.44, 266 |
| round trips filtered too, with bids | 70%, 1.59, 1,148 | 91%, 1.52, 704 | 91%, 1.47, 171 |

Counting stalls for more filled the steady half to 88%, and cost more than it saved. With no stalls, two seeds showed no change.

## Stalls in the cost of a path

On kernel networks, pairs of steady members played 99.74% where 99.8% is asked, because members that stalled stayed gateways. Counted as distance, a share of 5% was worth about the dead band of a move.
And it was announced up to 10 s after it was known. A path now costs its upstream's share of stalls times the cost of arriving at the deadline, and a rise is announced promptly.
On the Wi-Fi twin, scored from 6 s so that learning counts, six seeds each:

| | misses between steady members | their worst pair | pairs served |
| --- | --- | --- | --- |
| before | 0.03-0.38%, mean 0.17% | 98.0-99.7% | 89-98%, mean 93.6% |
| after | 0.02-0.13%, mean 0.07% | 99.2-99.7% | 92-98%, mean 95.3% |

## What is not solved

**When everybody stops for up to 100 ms every second, about a fifth of pairs are served,** at full rate, and 96% of frames are on time. None of these moved it much: a patience that learns from each false
verdict, sending a relay's stale symbols last, dropping them, or turning parity and mixes off. A frame passes about five nodes, each stopped 5% of the time, and a relay at 70% load needs another 200 ms to
clear what a stall of 100 left. So the median delay rose from 64 to 80 ms even with no parity at all. The source's and the viewer's own stalls cost 2% of frames on any path of 85 ms, whatever is done between them.
With half of the members stalling, some pairs between steady members still fall short of promise 3, at 94 to 97%.

## Runs of loss, link by link

A distributor took its own inbound burstiness for every subscriber's. Each subscriber now measures its own link and says so. With cable lines that lose 0 to 3% in runs of 1 to 8, pairs served were 95% and 100%
before, and 97% and 97% after: no gain that we can measure. It stays because the old figure was about somebody else's line.
