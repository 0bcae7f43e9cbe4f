# Knowing everybody, and finding who is near

**Decision:** every member holds every other's signed announcement. Pressing news is pushed whole, other news travels as six-byte rumours, and digests catch
what was lost. Nobody sends heartbeats to the meeting: each member is watched by one other. Neighbours are found by timing knocks, guided by the directory.

## The problem
Routing names members by their runs and must be able to link to any of them at once, and the page lists them all, so a partial view (HyParView) would not do. But 600 join
within 5 s, some with 1 Mbit/s to spare, each announcement costs everybody a 52 µs signature check, and a camera that starts is scored one second later.

## Measured
The mesh alone, in the tests' network: 8 regions up to 140 ms apart, 2% loss, a tenth of members open, all joining within 5 s. One seed.

| members | all know all, after the last start | sent by each in the first 15 s | then, steadily | a camera is known everywhere, worst of 6 | a newcomer has settled, median and worst of 8 |
| --- | --- | --- | --- | --- | --- |
| 200 | 1.3 s | 289 kB | 40 kbit/s | 130 ms | 0.71, 0.83 s |
| 600 | 2.0 s | 481 kB | 51 kbit/s | 130 ms | 0.65, 0.83 s |
| 1,000 | 1.9 s | 602 kB | 53 kbit/s | 120 ms | 0.65, 0.83 s |
| 3,000 | 3.2 s | 1,172 kB | 59 kbit/s | 120 ms | 0.69, 0.83 s |

Every neighbour that a newcomer had when it settled was in its own region. The steady cost is mostly keep-alives, which a call's own traffic replaces: in the
simulated daily call the mesh sent 37 kbit/s a member, 0.2% of the upload.

The alternatives, at 600 members, each made by changing one condition:

| | all know all | first 15 s | steadily | camera |
| --- | --- | --- | --- | --- |
| push all news whole | 1.3 s | 919 kB | 51 kbit/s | 130 ms |
| rumours only | 2.0 s | 486 kB | 51 kbit/s | 720 ms |
| **push only what is pressing** | 2.0 s | 481 kB | 51 kbit/s | 130 ms |
| the same, but timing every member to find neighbours | 1.6 s | 622 kB | 64 kbit/s | 120 ms |

Pressing means a camera or microphone, a move, a restart, a goodbye, or new anchors of a source behind a symmetric NAT. A newcomer announces itself only once it knows its NAT and anchors, which saves everybody checking a version that would be stale within a second.

## Finding neighbours
Meridian asks each nearer member whom *it* knows, a round trip a step. Here the directory already holds the answers, since every announcement names its
owner's nearest open members. A newcomer times the open ones, and then only those members whose anchors proved near. Coordinates (Vivaldi) were not tried: they need
many samples to converge, and a newcomer has half a second.

The cost of a member is its round trip, less 2.5 ms for each doubling of its upload. One's own last mile adds the same to every candidate, so all in a region
rank them alike, and gateways can be agreed on without a word.

## Noticing the dead
SWIM's random probes need a way to every member, which behind NATs means punching a fresh hole every second. Instead each node keeps one link to the next run tag
up. These links also make the gossip graph connected. Routing never waits for any of it, so it can afford 10 s of patience, and a short cut causes no suspicion at all.
A dead source stays listed for 85 s. That leaves a tile marked unreachable for that long, but its viewers go on knocking, and after a minute's partition the first payload
passes within 0.7 s. After three minutes it is within 1.6 s.
Every eighth knock used to go through a random neighbour *instead* of an anchor, and just after a partition no neighbour has a way across. That lost a round, and the 0.7 s on one network in 30.
It now goes as well, and the slowest of those 30 takes 0.45 s.

## What I got wrong
- **Unsalted 16-bit digests.** On the very first run with 200 members, the hashes of the four members in one part cancelled out, and a newcomer never heard of them. I had reckoned the odds
  of a collision, and forgotten that it would then be permanent.
- **A restarted member outbids its earlier run when it hears of it,** but the door, having seen the new run, had already dropped the old one and never mentioned it. Restarts took
  3 to 8 s to be accepted everywhere. The door now tells of earlier runs first, and it takes under 1.5 s.
- **Always keeping the best three anchors** had nearly everybody announce again 10 s after joining: 30 kbit/s a member for 7 s among 200, against 4.5 now that working anchors stay.
- **Knocks went ahead of keep-alives.** On a very slow uplink that is a livelock: links lapse, which calls for more knocks. They now take turns, and knocks that can wait do.
- **A walled member waited for all its links to go down** before it found open members that had restarted, and then greeted one at a time. Its test passed on its own seed, and missed 1.5 s on 9 of 16 others.
  It now knocks wherever a link falls silent, and greets every stranger who answers there: 0.9 s on average, and one of the 16 at 1.8 s.

## What is left
- Joining costs grow with the meeting, as each member must fetch about 130 bytes for each other. Beyond a few thousand the directory should be partial.
- When a member's watcher cannot reach it but others can, it is suspected and refutes, at intervals that double up to five minutes.
