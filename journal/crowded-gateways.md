# When a gateway is full, or going

**The problem.** In `nasty/worldwide-patient` some pairs played nothing, with 350 ms to do it in. London had one strong peer, so it was
everybody's nominee for all 18 streams, and was asked for 1.8 times its upload for the whole call while its relays idled at 0.38. It did offer
streams to its standby. But receivers follow a suggestion only to somebody about as near as their nominee, and the nominee was still the
overloaded peer. The rule that keeps routes from flapping was keeping them from moving.

**What was built.** A gateway's advert says how much room it has, and everyone's choice of nominee takes that in:

| room | when | what others do |
| --- | --- | --- |
| crowded | over 88% busy, and 15 points busier than its relays | count it as 30 ms further away. It hands over one stream each half second. |
| swamped | asked for four times its upload | leave it, if they have anywhere to go |
| leaving | told to stop | the same |

Being busier *than its relays* is what tells a routing matter from a shortage, which is for prices to deal with. It stays crowded until it has been
under half busy for 10 s, because its receivers all come back the moment that it stops.

**Measured**, seed 1, with `--tune yield_when_full=0` and without:

| on time | off | on |
| --- | --- | --- |
| `quick/shared-relays` | 90.1% | 96.4% |
| `nasty/few-open` | 99.46% | 99.72% |
| `quick/daily-call` | 99.93% | 99.97% |
| `call-200`, where nobody is crowded | 99.984% | 99.984% |

**Swamped** came later. When the three busiest relays were told that their caps were now 1 Mbit/s, shedding a stream at a time took 7 s and cost
21,700 frames. Closing at once cost 1,600, though some 45 a second were still missed until the caps returned, which broke promise 3. The first threshold tried, twice the upload, did harm when *all* strong peers shrank to a third together:
they all closed, and sent their receivers to home lines (92.0% on time against 94.1% without it). At four times, that case is untouched.

**Leaving.** When 40 of 87 peers left at once there were 6,000 route changes in 0.7 s, because those leaving went on watching, and handed streams to
each other. Now they stop watching and say that they are going, and there were 500.

## A healed cut that looked like congestion

In `quick/storm`, the worst seconds were not the partition but its *healing*: 17,000 frames missed between peers that had never been parted. 47 of 80
nodes had cut their belief in their own uplinks to about a quarter. The datagrams that the cut had swallowed were reported as lost just after each link came
back up on a new session, and loss with no queue looks like a full, shallow buffer. A second cause hid behind the first: a node waking from a pause sends a burst
that arrives out of order, the 8-bit count of missing datagrams *falls* by more than the 24 allowed for, and that read as a rise of over 200.
With both fixed, the second after healing misses 48 frames.

## Tried and dropped: asking for repair sooner

Sorting the misses of `nasty/all-cable` showed that half were frames repaired a few milliseconds too late, and in `nasty/no-clusters` that half were never asked
for, because by the time a loss could be told from a slow relay there was no time left. Neither obvious cure helped:

| on time | as it was | last request 5 ms sooner | always ask if two deviations late |
| --- | --- | --- | --- |
| `nasty/all-cable` | 99.73% | 99.75% | 99.79% |
| `nasty/no-clusters` | 99.09% | 98.90% | 99.17% |
| `quick/shared-relays` | 99.32% | 99.05% | 99.42% |

Two thirds of `all-cable`'s misses were shared by five or more receivers, so most probably began on the hop to a relay. Having relays acknowledge, and the
gateway resend through another, would notice those a round trip after sending instead of when the frame is overdue. It would add a datagram for each group, and is untried.

## A clogged relay that was drawn all the same

A relay's weight falls with its load, but only against the others that can reach the same subscriber. For phones behind symmetric NATs, an open peer whose
uplink had shrunk to 1 Mbit/s was the only candidate, so it went on getting their groups. A relay whose queue is 40 ms longer than twice its pool's now rests.
With the three busiest relays cut to 1 Mbit/s, on two seeds, `recovery_s` went from 6.1 and 6.2 to 0.1 and 0.2 when they were told, and from 7.0 and 5.1 to 1.4 and 2.1 when
they were not. When told, one phone still played only 97% just after the grace.

## Phones behind a clogged gateway

In `storm.toml`, seed 3, a region was left with two open peers, at 110% of their uplinks for a second. Groups go first in the queue, and phones cannot be put in groups, so three of them froze for 1.15 s.
A gateway with a standing queue of 12 ms now makes its groups three times as large and sends no mixes, and the freeze is 0.7 s. Going by the backlog of the moment did the same, but set in at every key frame.
