# One table of peers, and one reading of the node

**The problem.** Eight parts judged peers, eight the node itself, and six chose upstreams. Ten marks said "avoid this peer". Each had its own list, expiry and clean-up, and each caller picked its own subset of them.
Deleting detectors one at a time [had mostly failed](one-detector-less.md), so this merges their state.

## What was merged

| now | replaces |
| --- | --- |
| `PeerHealth`: eleven marks, and one table of which bar which of eight roles | a stream's `avoided` and `handed_over_by`; `withholders` and `convicted`; the watchdog's `slow_`; the pool's `rested_`; the guardians' `dismissed_`; a dispute's `refused_until`; the detector's `failed_until` and trial; an advert's `closed` |
| `may_be(role, peer)` | `delivers`, `prompt`, `sound`, `may_be_given`, `has_withheld`, and the pool's `has_failed` |
| `Waits`, inside `LocalHealth` | `StallDetector`, `Tail`, `StandingWaits` and `DownlinkStrain` |
| the tail, in offers and adverts | the announced `stalls`, which a large meeting refused to announce just while it was late |
| `HeldMean` | `Lag`, and its twin in `DownlinkStrain` |
| `cheapest()` | six loops that each found a best peer |

It is asserted that no marked peer is ever newly chosen but the source, that a stream's two upstreams differ, and that at most four are held as withholders.
The first of those was not true before: a way across a cut was taken up to 100 ms after it had been checked.

Three things act differently. A gateway that has just handed over is a dead end for 2.5 s, so a price cannot draw a viewer back either. A stream's marks outlast its route. And relenting towards a withholder no longer shortens a dispute.

## Budgets that shrink

Escapes, moves and handovers are judged by their outcome, and the budget follows the square of the share that helped. In the unit test a remedy that never helps gets 18 grants in 10 s, not 130.
Its gain in a call was not measured by itself. Failovers already wait longer after each [false verdict](false-verdicts.md), and shedding is given up. Dials, probes, announcements and inquiries still follow only lateness.
Inquiries were left out on purpose: every honest pause in speech would count as in vain, and a cheat would then be found out later.

## The lines: the goal is missed

Counted are all of `governor/`, the 22 parts named above wherever they now are, and `context`, `stream_route`, `slowdown`, `processor_loads` and `cheapest`.

| | 374181e1 | with shedding | now |
| --- | --- | --- | --- |
| peers, the node and the chooser | 5,446 | 5,791 | 5,725 |

The same change also added speech's rules and the budgets. Shedding's controller, `Strain`, is 156 of these lines, and did not exist at first.

**What stands in the way.** The lists were short, so merging them saved little more than the table costs. The bulk is evidence and special cases, each of which has a bug and a test of its own.

- **`Lateness` stays,** as a part of `LocalHealth`. It goes by the rise above what is usual, where `Waits` is absolute, and [without its pressure](local-health.md#hosts-that-stall) `shock-90` plays 82 to 86%.
- **The lag stays** beside the tail. It sees a queue of 5 ms, and one on the way out.
- **The chooser is one gate and one way to rank, but still six files.** Slow links and bridges could offer candidates to `PathChoice`, which would save about 70 lines, at an estimate. Both have dead bands that were tuned to their own bugs, and it was not tried.
- **The stay of 8 s for pictures that are late anyway stays.** With the budgets and without it, `slow/busy` served 33% and not 39%, on one seed.

## The rules in detail

As they stood when [the manual](../docs/overload.md) was shortened.

### Stragglers

`governor/peer_health` is the one table of a node's peers. Relays and gateways report three figures in their offers and adverts. A **straggler** stands out in any of them, so a trouble that all share moves nothing.

| figure | is | a straggler has |
| --- | --- | --- |
| **lag** | the mean queue on seven in eight of its neighbours' links, held for a few seconds | 1.5 to 3 times the lower quartile, or 3 ms if that is more |
| **strain** | as above | 0.1 to 0.5 over 1.2 times the median |
| **tail** | the share of the last 6 s for which its turns, or five timings in a row, were over 10 ms late | 0.5 to 4.5 points over 1.5 times the lower quartile |

| as a | a straggler |
| --- | --- |
| relay | is drawn a fiftieth as often |
| gateway | hands its streams over, quotes more for them, and is not nominated or made a standby |
| viewer | keeps all its budgets unless it is strained, since those who would do the work have room |

- From 2 points of tail, misses of a picture with that node at either end buy no spares. The pair takes no new trunk, and stays 8 s between moves. A gateway of over eight that is fed from another region is exempt, here and under lateness and pressure.
- Where either end of a link has a tail, a probe's answer may be later before the upstream has failed: by a whole deadline from 3%.

Budgets shrink, and blame is held back, only as far as the others report that they are late too.

### Marks

The same table holds all that is held against a peer. Any choice of a peer asks it whether that one may take the role. Only a stream's source is turned to in spite of a mark.

| mark | lasts | bars it from |
| --- | --- | --- |
| failed to deliver | 10 deadlines, doubled each time, five times at most | sending anything, and relaying |
| slow | while its round trip has grown, and most gateways' have not | being a gateway, or being turned to |
| closed | while its adverts say so | being turned to |
| dead end; disputed | 2.5 to 30 s; 60 s | being turned to for that stream |
| withholder | 30 s | being moved to, nominated or a standby |
| on trial | 48 s after a failure, unless its work ends that sooner | being nominated, a standby or a hub |
| failed to relay; convicted; denounced | as the first; [while it spoils symbols](../docs/security.md); while the others can do its work | relaying |
| poor guardian | 10 s | being a guardian |
