# A guest's camera that loses its host

**Decision:** what a host has learnt of a guest's line goes with the guest to the next host, and a new host does not judge that line before its lanes are open (bbfc08f4 and the commits just before it). All runs are simulated, once each.
Most of the first half was [taken back](guests-late-and-dark.md#one-hosts-word-for-anothers-path), since it could make frames late.

## The problem
A real `surge-2000` served 95.7% of pairs after its failure. One camera is 2% of the pairs. With a throwaway patch we sorted every missed frame of an unserved pair by where it was lost: on the way up, before the viewer's host, by shedding, or on the last hop.

In the whole `surge-call`, seed 71, nearly all such pairs were of six guests' cameras. Our first guesses were wrong: every guest of a dead host had another within 1 s, and no host shed a tile.

## Three causes
1. **The new host began on the proof.** So frames were dated a whole way early for 8 s or more, and for good beyond a round trip of 75 ms. A frame that took 47 ms to come up counted as 87.
2. **Lanes were dialled through the introducers of the first dial.** If those had died with the old host, no lane ever opened. A host now greets its guests again when its anchors change.
3. **The wait for lanes passed for a thin line.** A camera was cut to 204 kbit/s, and grew back at 8% a second. The same wait left the loss at 24%, which bought the most repair for seconds.

A copy of `surge-call` with 79 people, 22 guests' cameras, and five members who die. Pairs served from 3 s after that:

| | seed 1 | 2 | 3 |
| --- | --- | --- | --- |
| before | 88.5% | 96.5% | 82.3% |
| the first mended | 94.2% | 99.6% | 92.3% |
| and the second, with the rest from repair below | 96.8% | | 93.1% |
| all three, without that rest | 96.9% | 99.6% | 96.5% |

Most of what is left in seeds 1 and 3 is one mobile camera in London, where that copy has no open member.
In those runs any node's pong could vouch for the line. Only a host's does now, since any door could otherwise have made an honest host's frames late.
One level spell of 8 s now counts for as long as the least round trip does not fall. Before, it lapsed unless it lasted for 16 s.

## Caps
| chaos seed 11022: 800 kbit/s on a line of 1,704 | over the cap |
| --- | --- |
| before | 8.0% |
| a rest from repair when a queue comes back. It also took seed 1 above from 84.7 to 76.3% over the whole run, and was dropped uncommitted. | 4.8% |
| the camera falls to 400 instead, if that is within 0.9 s; within 5 s | 2.6%; 4.2% |
| and loss from before the lanes is forgotten | 2.0% |
| **and the camera begins at 400, and gains 50 a second** | none |

Seed 12047 keeps its cap since what TCP sends by itself counts twice, but now has an unsteady camera.

Chaos as a whole did not improve. Of seeds 14000 to 14039, 22 broke promise 3 or 4 before and 23 after. Of 120, none had a late or wrong frame, two had a guest over its cap, and four a dark guest.
Run on the earlier code, one of those two and one of those four did the same. The others are new on their seeds. The earlier code was not run on all 120.

## At 5,000
| `surge-call`, seed 71 | before | after, with the booking below |
| --- | --- | --- |
| served at the peak | 98.3% | 99.2% |
| from 3 s after the failure | 99.0% | 99.9% |
| over the whole run | 91.6% | 94.3% |
| pairs that break promise 3; slow recoveries | 2,540; 11 | 335; 32 |
| `freeze_ms`, at most 2,500 | 9,867 | 3,254 |
| `recovery_s`, at most 2 | 3.1 | 3.0 |
| `switch_s`, at most 1 | 0.41 | 1.32 |

**The booking.** Key frames of guests' cameras took nearly 100 ms from their hosts to the viewers' hosts. In the second run a camera booked up to five times as much of its host, where hosts are plenty, and looked for a nearer one sooner. That was not measured by itself.

What is left is mostly the key frames of two far cameras, in London and on a mobile line in San Juan. The slow switch was not traced.
