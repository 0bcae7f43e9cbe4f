# What a server would do

Meetings are normally carried by a forwarding server. To say honestly what doing without one costs, we simulated the best
that we could think of, on Tidemesh's own links, uplink, coder and playout (`lab/rivals/sfu.cpp`). It takes no CPU time, passes
each packet on the moment that it comes, gets two spare symbols with every frame from the source, and answers a request
with a combination that repairs any loss.

- `--design sfu`: the server is the participant with the best link. That is all that a meeting with no server of its own has.
- `--design sfu-datacentre`: a rack without limits, in the region nearest to everyone (Chicago, in the daily call).
  It also sends a spare with each frame to viewers who are too far away to ask twice.

## The daily call
Simulated, seed 1, full length, at commit 356631e. The middle column is without spares for far viewers (`spares_if_far` in `lab/rivals/sfu.cpp`), a few commits earlier.

| | best participant's link | data centre, repair only | data centre | physical limit |
| --- | --- | --- | --- | --- |
| **`served_pairs`** | **0.49%** | **82.1%** | **100%** | 100% |
| `on_time` | 0.55% | 99.34% | 99.974% | 100% |
| `watchable` | 0.49% | 88.4% | 99.2% | 100% |
| `speech_on_time` | 0.89% | 99.64% | 99.992% | 100% |
| `delay_p50_ms` | a miss | 52.5 | 51.7 | 32.2 |
| `delay_p99_ms` | a miss | 131.7 | 97.4 | 76.7 |
| `upload_per_useful` | 1.84 | 1.17 | 1.53 | 1 |
| promise 3 | broken | broken | held | |

- **One participant cannot carry the call.** It needs 9.6 Gbit/s and the best link has 0.1, so no server there could serve more
  than about 1% of pairs at full rate. Ours turns viewers away at 45% of its link, to leave room for key frames and repair.
  In 22 s runs, 45%, 60% and 75% served 0.51%, 0.20% and 0.13% of pairs.
- **A data centre wins on delay, and needs none of the members' upload.** Two hops, with no queue and no last mile between them,
  are hard for laptops to match. It takes about 15 Gbit/s from one place, which is a place that the meeting cannot lose.
- **Even there, repair alone is not enough.** From London or San Juan there is no time to ask, so they lose what the network
  loses. Far viewers need spares from a server too.

## What went wrong on the way
Each of these made the server look worse than a real one would, and was fixed before the figures above.

- **Requests that crossed their symbols.** On a busy link a symbol is often overdue only because it is queued, and answering the
  request lengthens the queue. In a 15-member call with the server's link half promised, repair was 42% of useful bytes, and 17% of
  pairs were served. With the server ignoring a request sent before its symbol could have arrived: 6%, and 38%.
- **Refusals are traffic.** Some 24,000 pairs asking again several times a second crowded the video out, so a refused viewer
  rests for 10 s. In the data centre that same rest kept two newcomers dark, who had asked the wrong machine before they knew
  of the whole rack. We first blamed lost renewals, and fixed those to no avail.

## When it broke

By 5122098a the data centre served 0.4% of the daily call. The rivals share the mesh and the uplink with Tidemesh, and two rules that are right for a member had come to bind the servers too.
Their tests had 15 members and 3 cameras, and passed throughout.

| simulated, seed 9401 | pairs served | on time |
| --- | --- | --- |
| as it was, at 5122098a | 2.2% | |
| a server wants its viewers' links | 27.5% | 35% |
| and it believes its cap | 100% | over 99.9% |

- **A member closes its links beyond about 270,** unless it wants them itself. A server has 600, and only its viewers wanted them. With 310 viewers of one camera that alone left 42% served, and 99% once mended: `call.crowd-at-a-server`.
- **A member measures its uplink.** A key frame at 100 Gbit/s makes a queue on every viewer's line at once, which looks like a queue on the uplink. With 100 members one server of eight
  cut itself to 270 Mbit/s, and 87% were served, against 99.5%: `call.daily-call-at-a-server`. With 600, whole cameras went dark one after another.

We first took the links for the whole cause, since the small call passed. Only the full call showed the second. A call of 70 in two regions did not show it on two seeds.
