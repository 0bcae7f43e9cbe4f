# Who brings a stream into a region

**The problem.** 40 streams must each cross to 12 regions once, and not 50 times, with no coordinator, no map and no agreed list of regions.
A viewer has a second to get its picture, and a dead gateway must be replaced before anybody has missed 2% of their frames.

## What was chosen

There are no cells. Each viewer ranks its own neighbours by a hash of the source and the candidate, weighted by strength and, past a margin of 6 ms, by
distance. In a region the round trips from any member differ only by that member's own last mile, which cancels, so nearly all pick the same one.
Whoever gets a subscription goes to the source. Adverts mend the rest: a newcomer joins the gateway that exists, and of two the smaller hands over.

Considered and not built: explicit cells, which need agreement on their edges and have none on a map without clusters; and a source that appoints
gateways, which would have to learn the geography that viewers already know.

With that and [spreading](spreading.md), the first full run of the daily call served 99.6% of pairs, with 99.937% of frames on time at 1.21 bytes
per useful byte (10 s scored). The [textbook mesh](baseline.md) serves 51.4%. Everything since has been about the last tenths of a percent, and about accidents.

## What went wrong

- **Handovers bounced.** The successor still held the old gateway's advert, took it for a senior twin and handed straight back, and 50 viewers
  followed each bounce within 15 ms. Ignoring the predecessor for 2.5 s and staying put for 1 s ended that. What is left, 0.1 to 0.3 route
  changes a peer a second, is mostly the deliberate evening of load.
- **Hashing alone is lumpy.** 40 streams over 12 strong members gives some of them seven. Handing over to a lighter standby evens that in about
  20 s. Doing it more eagerly (from a load of 0.4 rather than 0.7) changed nothing: 99.960% on time against 99.963%.
- **A gateway that turns slow still answers.** In `slow-tail.toml` the second of the event cost 38,500 frames, because distance was only reconsidered
  twice a second and after a deliberate wait. Treating a round trip that has grown by a third of the deadline as a failure, unless most peers
  seem slow, made that 21,000.
- **A trunk of their own for symmetric NATs** seemed an easy 8 ms. Given to all who are short of slack it raised the median by 1 ms, since sources
  then had more copies to send, and useless bytes by 0.2 points, for no fewer misses. Only the very tightest get one.

## One gateway or two

Built both ways (`route: try two live gateways for each stream and region`, and the commit after it, which takes it out). In the second the standby also
takes the stream from the source, so it can answer requests while the gateway is dead. 25 s scored; in `churn.toml` the busiest relay dies every second.

| | gateways | served | on time | watchable | p50 ms | useless |
| --- | --- | --- | --- | --- | --- | --- |
| churn, seed 1 | one | 96.7% | 99.746% | 97.2% | 64.8 | 6.7% |
| | two | 98.7% | 99.824% | 96.9% | 66.5 | 7.5% |
| churn, seed 2 | one | 95.9% | 99.749% | 97.6% | 63.1 | 6.1% |
| | two | 98.5% | 99.824% | 97.2% | 65.1 | 7.3% |
| daily call, seed 1 | one | 100% | 99.966% | 98.8% | 64.2 | 5.3% |
| | two | 100% | 99.960% | 98.6% | 65.7 | 6.3% |

Two gateways save a third of the misses under constant deaths, not all of them, and cost every ordinary minute 1.5 ms and a point of useless bytes, because
each source has twice the trunks. One was kept. So the aim that a viewer loses no frame when its gateway dies is not met.

## A quicker failover

A death cost about eight frames: 180 ms to be sure of it, and a round trip to the source. Three changes were kept.

- **Two quick probes instead of four,** if nothing at all is coming from the gateway or through its relays, and losses do not come in runs. The verdict takes about 100 ms.
  A gateway that died between two probes used to pass for one with a queue, and was waited for 500 ms.
- **The new upstream begins with the frames that were lost,** as far as they can still be played (`resume_at`).
- **A gateway spreads its streams over several standbys.** Each stream used to pick the same idle one, which was then overloaded for a second or two.

| `quick/churn`, seeds 1 to 3 | on time | pairs served |
| --- | --- | --- |
| before | 98.91, 98.91, 98.85% | 84, 81, 77% |
| with the first two | 99.30, 99.39, 99.11% | 90, 93, 85% |
| later, without the third | 99.34, 99.33, 99.31% | 90, 90, 88% |
| with it | 99.40, 99.43, 99.23% | 90, 95, 86% |

The third is within the noise there. It was kept on thin evidence: 9 of 14 runs of five different accidents were better for it, and the longest freeze in `nasty/moves` halved. `storm-200` with `--wake-ms 2 --stall-ms 0.5`, before
the third, recovers in 0 to 0.3 s on seeds 1 to 4, and plays 99.94% on time.

**Tried and dropped:** a standby that goes to the source on mere suspicion. It was 30 ms sooner, but gained nothing that three seeds could show (99.33% on time against 99.30%), and an
ordinary call changed route 65 times instead of 5.

`quick/churn` still misses its 99.5%, by arithmetic. Its busiest relay is mostly in London, 60 ms from the sources. What was on its way to the dead gateway, the verdict, and the round trip
come to 280 ms, of which 120 can be played: four or five frames, on a quarter of the region's streams, every second. Only a second live gateway would save those.

## Lossy members

Nothing in the choice of relays and gateways looked at loss. Now what a member loses beyond its neighbours counts as distance, and lowers its weight as a relay.

| 80 people, seeds 1 and 2: on time | before | after |
| --- | --- | --- |
| the three busiest relays begin to lose 30% | 99.71%, and 99.41% with promise 3 broken | 99.77, 99.56% |
| they lose 10% | 99.93, 99.90% | 99.93, 99.89% |
| 15 people lose 10% throughout | 99.94, 99.96% | 99.96, 99.97% |

See also [crowded gateways](crowded-gateways.md) and [detours](detours.md).
