# Who is late while others are not

## The problem

[The governor](governor.md) knew only that most of a node's links were late. That had two faults. A download on the node's own line passed for an overload of the meeting, so the node kept bad relays.
And a node on a late machine went on carrying for others, since nobody knew that it alone was late.

All figures are simulated unless they say otherwise. `overload/late-hosts` has 72 peers on nine hosts, of which three slow to just under their healthy load.

## Nodes report their lag

A node cannot tell from round trips whose queue it sees, so offers and adverts now carry the sender's own lag (a80ff30a). Each lag is compared with the lower quartile of them.
That gives both answers: who should lose work, and whether this node's lateness is shared. The weights of relays, handovers, nominations and quotes were changed together, and not measured one by one.

| `late-hosts`: pairs served; on time | before | after, with all that follows |
| --- | --- | --- |
| seeds 1 and 2 | 57, 51%; 96.1, 94.9% | 98.8, 99.4%; 99.85, 99.88% |
| seeds 3 and 4 | not run | **41, 62%; 88.4, 95.9%** |
| fresh seeds 1101 to 1103 | 58, 56, 52%; 97.2, 96.5, 96.5% | 81, 90, 76%; 99.0, 99.4, **96.3%** |

On those fresh seeds the mean longest freeze grew from 2.1 to 4.0 s. On seeds 3 and 4 the stragglers had shed nearly all their viewers, and their hosts stayed late all the same.
Holding their own moves, trunks, escapes or loss weights back again gave 47 to 61% served, against 52%, so none of that was kept.

**Real processes showed no gain,** and perhaps a loss: see [real-start](real-start.md#nodes-that-stay-late). The latest hosts sent about as much as before. They are late in bursts, for under a tenth of their datagrams.
We guess that a low quantile of the links' latest round trips misses that. A mean for each link, taken before the quantile, is the next thing to try.

**A wrong guess.** The first lag was the queue on two thirds of the links. Where twelve members of eighteen download, the six offices then reported the others' queues as their own, and little changed. It is now the queue on seven links in eight.

| mean longest freeze, or worst pair | 5079439 | the first governor | lag by two thirds | by seven in eight |
| --- | --- | --- | --- | --- |
| `lines/download-slow-relay`, 6 or 8 seeds | 0.73 s | 2.69 s | 2.32 s | 0.52 s |
| `lines/download-skimmer`, 6 or 8 seeds | 93 to 100% | 74 to 77% | 72 to 77% | 91 to 99% |
| `lines/download-failover`, 6 or 14 seeds | 1.36 s, median 0.60 | 2.53 s | 1.36 s | 1.19 s, median 0.81 |

With misses counted while a node is late, the last was 0.90 s with a median of 0.46. So they are now forgotten only for shared lateness, or in an overflow. Adding the node's own queue to both paths of a comparison gave 1.26 s, and not taking it off 1.20 s.

`quick/slow-tail` recovers in 2.2 s on its own seed, against 3.1 s before and 1.2 s at 5079439. Other runs on the way took 1.9 to 5.9 s. In the one that we traced, the last to recover was the slowed relay itself, as a viewer.

## The surcharge again

`overload/start-90`, mean share on time over four or six seeds:

| spares | on time |
| --- | --- |
| at the usual price | 86.7% |
| worth a twelfth to a late receiver | 94.5% |
| 12 times dearer at the sender while it is late | 97.4% |
| up to 24 times, fading over 10 s | 97.1%; 98.5% once fewer nodes took themselves for stragglers |
| up to 60 times, and late from 0.7 units | 98.7% |
| a toll added to the price, and not a factor | 96.0 to 98.4% |
| 24 times, and no new trunk meanwhile | 97.1% |
| that, with an uplink that offers 70% and not 25% beside another's queue | 90.8% |
| a tight budget of load probes | 87 to 90%, at half the rate: clocks stay in doubt |

Real machines had set the first surcharge off with their healthy queues. So this one begins only once a shared queue has stood (9a6a8749). It had not run on real processes when this was written.

| fresh seeds 1101 to 1110 | held | on time | rate |
| --- | --- | --- | --- |
| `start-75` | 10 | 99.6 to 100% | 400 |
| `shock-75` | 10 | 99.5 to 99.9% | 400 |
| `start-90` | **0** | 97.4 to 98.9% | 400, but 213 once |
| `shock-90` | **1** | 97.7 to 99.6% | 103 to 400 |

At 90% the spares that would save the last 1% do not fit. A surcharge of 60 that did not wait for a standing queue kept `shock-90` at a mean rate of 396, against 301 here, on other seeds.

## The mesh at the start

As the cameras came on in a simulated call of 600, a node sent about 2,400 datagrams a second for the mesh: 460 rumours, 390 letters of the meeting, 360 first timings, 255 announcements, 210 keep-alives, 210 knocks and 180 for load probes.
Under 2 ms of jitter nearly every link counted as relearning its clock, all the time.

A node with over 32 links now lets the idle ones rest (1245f7bd), and rumours are gathered for longer in a large meeting (57b11ff6). Together they took 3 to 7% off all datagrams in the first seconds of a call of 72. The gain at 600 was not simulated.

## Verdicts stay long

With no verdict over 10 s (2b6367d4), two tests of cheats failed. With only a withholder's 30 s cut to 10, one that lets a few frames through left 98.9% on time, where 99% is asked.
With only a first trial cut to 8 s, three relays that boast and swallow broke the limits on two seeds of four, against none. That call is marginal: the first governor held on one of those four.
Only the time for which a guardian is dismissed was cut, from 20 s to 10.

## Not done

The detectors and the six files that choose an upstream are not merged, and the core has grown.
