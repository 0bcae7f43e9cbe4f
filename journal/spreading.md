# A tree for every symbol

**The problem.** Inside a region, 96% of all bytes must be shared over uplinks from 1 to 100 Mbit/s, so that none queues, while key frames come in
bursts and relays come and go. Standing trees have to be built, balanced and repaired, and each of those is a way to flap or to lose frames.

## What was chosen

No standing trees. For each symbol the distributor draws relays, by spare upload and by delay, and sends each the symbol with a list of seats, a byte
apiece. A relay knows only the distributor's roster. So balancing is a matter of weights, a dead relay is one that is no longer drawn, and each viewer
still gets each symbol exactly once, since a relay's own copy is the one that it would have needed anyway.

The same code serves a source and a gateway. The figures with striping, delay-awareness and the queue's order each turned off are in
[the older results](older-results.md#what-each-idea-is-worth).

## What the sweeps showed

The daily call, seed 1, 12 s scored, unless it says otherwise. Between reruns with an irrelevant change, on-time moves by about 0.003 points.

| change | on time | useless | kept |
| --- | --- | --- | --- |
| groups that hold a relay's uplink for 4 ms (about 12 seats) | 99.911% | 7.9% | |
| 2 ms | 99.961% | 6.2% | |
| 1.2 ms | 99.966% | 6.8% | 1.7 ms |
| 30% of a gateway's uplink for its own streams | 99.962% | 7.5% | |
| 50% | 99.957% | 5.6% | 47% |
| weight falls with the idle share to the power 1 | 99.958% | 7.0% | |
| to the power 3 | 99.958% | 5.6% | 3.5 |

- **Small groups matter most.** The design study's groups of 12 make a 25 Mbit/s relay's queue lumpy, and lumpy arrivals make receivers ask for
  symbols that are merely slow. A gateway's upload is better spent on more groups than on direct copies.
- **A relay that does not need the symbol costs a copy.** With groups of four that is a quarter. In `shared-relays.toml`, where busy regions borrow
  next door, preferring subscribers took useless bytes from 5.2% to 4.4%.
- **But not for key frames.** Their many symbols are striped anyway, and small groups only hold the gateway's own uplink. Limiting a frame's groups to 4 ms
  of it, not 18, took `thousand.toml` from 99.933% to 99.945% on time and from 5.5% to 5.1% useless.
- **Report the backlog, not the wait.** Under least-slack-first, the parcels that are sent have hardly waited, while others starve and expire. Relays at
  93% reported 2 ms and went on being drawn.
- **How much slack should count** turned out not to matter: at weights of 0.1, 0.3 and 1 the daily call gave 99.969, 99.972 and 99.974%. What matters is that
  speech and what many wait for go first. We kept 0.3, which served 92.9% of pairs against 91.3% with upload at 1.5 times demand.
- **Runs of loss need other paths.** With every symbol sent the direct way, `slow-tail.toml` served 90.1% of pairs before its event. With a tight
  viewer's symbols on different paths it served 98.3%.

## Weights that swung

In `shared-relays.toml`, home lines at 85% busy showed queues of 40 to 60 ms, where random arrivals would give 6. A weight that falls as the 3.5th power of the idle share changes by 23% for each point of
load there. Every gateway hears the same reports, about 130 ms late and smoothed over 800, so the loop has a gain of 20 and is unstable; at half load its gain is 3.5, which is why the daily call never showed it.

The steep power now acts on a relay's load over 2.5 s, and the latest report only through a gentle one. On one region of that scenario with 14% less upload:

| | rate | on time |
| --- | --- | --- |
| as it was | cut to 290 kbit/s | 99.984% |
| a power of 1.2 | cut to 325 | 99.965% |
| two time scales | 398 | 99.979% |

With requests now able to overtake, a gateway also does better to keep more of its uplink for direct copies: 58%, not 47%.

## A lead not followed

In the last ablations, sending the oldest frame first rather than the least slack made no difference to the daily call, and left `shared-relays.toml` with a fifth of its misses (99.995% on time against 99.975%),
for 0.008 more bytes per useful byte. That is one seed. Under least slack, frames from near sources may be waiting until a loss can no longer be repaired twice. It should be run on the other scenarios.
