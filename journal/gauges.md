# What does a link really carry?

**Decision:** believe the cap until a queue says otherwise, take the capacity from how fast that queue is served, and look
for more with trains of padding that can only understate. Downlinks are treated the same way, from the other end.
[docs/rates.md](../docs/rates.md) describes both.

## The problem
Promise 4 counts bytes *offered* against the true capacity from 10 s after an untold change. That rules out the usual way
of finding capacity, which is to send more until a queue forms. And a queue of 50 ms on a strong relay is 50 ms for everybody.

A node has one great advantage over a TCP sender: a hundred links that share nothing but its own last mile. The lower
quartile of their delays is that last mile's queue, whatever any one peer suffers.

## Measuring
While a queue stands, the bytes between two datagrams leave it in the time between their departures, which is send time
plus queueing delay. The first 60 ms of a queue are enough. In a model of a 75 Mbit/s link shrunk to 25 behind 250 or 500 ms
of buffer (`tests/rate/uplink_gauge_test.cpp`, ten seeds), the queue is gone within 1.5 s and no later second is over.

If B bytes enter a link at once and the last has left after d, the link carries at least B / d. Jitter only lengthens d.
A train is 10 ms of the believed capacity, once a second, so it costs 1%. In a 100-peer cut of rate-swing, 25 links
shrank untold from 50-100 Mbit/s to 25: all were found within a second, at 21.5 to 24.6 usable. A second after they
recovered, 18 were back at their caps, and after two seconds, 22 to 25.

## What went wrong
| mistake | how it showed | cure |
| --- | --- | --- |
| Counting a whole train for a sample from its middle | up to 1.2 times the capacity in the model | padding carries no timing; only the tails do |
| Comparing a 16 µs stamp with the train's exact time | 28 of 50 links still low 24 s after recovery | allow for the rounding |
| Loss counted from before the drain | a 2 Mbit/s link measured at 0.39 | count only intervals that began after it |
| Learning "usual" loss from a full buffer, and taking its flat delay for a longer path | 7.7 times the capacity, for good | learn only without a queue; two fruitless cuts before accepting a delay |
| Trusting the first measurement | up to 11% high, and a queue that crept up unseen: 1.016 of the capacity | take 91% of it, and let trains prove the rest |
| Testing a step in delay for growth, against bursty traffic | slow-tail cut a strong link to 0.3 Mbit/s | equal delay both ways is enough |
| One peer, and its downlink the narrow link | the tail overtook the train, and 600 kbit/s was "proved" to be 2,711 | hold a lone tail back by a third of the train |

Every one of the gauge's false alarms was an event that touched all links at once, which is just what it looks for: a
healed cut, a move, a host that stalls. Its second line of defence is that sending less must help, or the cut is undone.

## A link that shrinks while it is idle
Chaos broke a cap in two seeds of a thousand, which looked like bad luck. In both, a link had shrunk untold while it carried only control traffic, and load came over 10 s later.
So we made 179 small meetings in which just that happens: a third of the peers shrink to 0.4-8 Mbit/s, and 11 s later cameras start or relays crash. **51 broke a cap, by up to 22 times.**
No quicker gauge could help, since a second's worth has gone before the first report is back.

Two designs were weighed. A window of bytes that only recent proof can open would hold by construction. But it stalls every idle relay that is suddenly needed, and traffic that it has smoothed proves
ever less. We did not build it. **Scouts** cost 11 kbit/s on idle nodes, and never hold a frame back: three datagrams every 3.5 s, and longer and shorter trains if those are slow.

| version | break a cap, of 179 | what it taught |
| --- | --- | --- |
| none | 51 | |
| two trains must agree on a rate | 9 | but it cut healthy links in 19 of 61 harsh meetings: lone tails, jitter, young links |
| three tails each, and beyond three times the jitter | 12 | no false cut in those 61 |
| a second train lost whole counts as overflow | 14 | false cuts again, where the true rate overflows a 10 ms buffer too; so only for short trains |
| waits for distant peers; its tails are kept from the queue sensor | **10** | the gauge had been answering the scout's own queue, with a far worse estimate |

Of those ten, six have buffers of 10 ms, three are over by 2.2% or less, and one by 18%. At cdc6fce it is six, all in meetings with such buffers, and by up to five times. The first scout had to wait 1.5 s: links that opened behind it cost a clock its margin. So a node that
restarts behind a shrunken link (seeds 20517 and 41293) is not helped. Upload per useful byte rose by 0.002 in `quick/daily-call` and `quick/uneven-call`, and by 0.008 in `small-call`.

The same set found a link of 440 kbit/s that was sent 23 Mbit/s for good. It lost so much that no report of loss arrived, and its full buffer passed for a longer path. Loss that is unknown is now taken to be as it was.

## False alarms in harsh meetings
Looking for the source of false [news](steadiness.md), we found fibre links offering a tenth of their upload. In meetings with no event at all, the gauge cut some healthy link in 31 of 44 that had heavy loss in runs,
and in 30 of 56 that had 20 ms of jitter. Its idea of jitter was the least reading, which is near zero at any jitter; it is now the median step between samples. And loss with no queue must last a second, as on downlinks.
In 61 of the worst meetings, the lowest rate went from 249 to 258 kbit/s. Some false cuts remain with 10% loss in runs and 20 ms of jitter together.

## Downlinks
The first version raised its allowance by 20% a second after signs of room. That never flapped, but cameras took 12 s to
come back in `short-downlinks.toml`, and promise 3 allows 5. Now the receiver asks for padding, and two bursts that arrive
faster than the old capacity lift the limit altogether: all were back within 2 s. If the link is still short, the queue
shows it in under a second, and bursts are then distrusted: [for 2.5 s the first three times](bug-stays-shed.md), and then for half a minute or more.

**Loss with no queue is mostly somebody else's.** When the three open peers of a chaos meeting shrank untold, six viewers behind
symmetric NATs lost 27 to 43% of what was sent to them, took that for their own downlinks, and two shed video for 16 s. A full
buffer always shows some queue, so loss without one must now last 2.5 s, not 0.4.

## With no cap
`sim --no-caps` gives no node a cap. In `quick/rate-swing.toml` the fast peers then offered 22.9 Mbit/s of a mean 35.6, and 8.2 of 12.5
during either shrink. No promise broke, and rates were those of a meeting with 70% of the upload: 170 and 179 kbit/s in the shrinks.

A whole meeting showed what the model had not: **trains can overstate.** They rest on each link's least delay, and links that open
while everybody is sending trains set theirs up to 2 ms too high. A 3 ms train "proved" 15.1 Mbit/s on a link of 12. No tail now counts
as shorter than 4.5 ms, which brought the worst to 14.3. A node with no cap now goes by the median tail. One with a cap cannot, since by our arithmetic jitter would then keep
a recovered link from ever proving it.
With the median, the margin of a tenth that a rise once needed left some node under half of its link on 6 seeds of 14. Without it, all found 55 to 71%.

## A path that gets shorter
In `slow-tail.toml`, one viewer missed everything for half a second, 1.3 s after its last mile was quick again. We suspected [the new clock](time.md). But its gauge had cut a 100 Mbit/s line to 100 kbit/s,
and at that pace one datagram held up its subscriptions until they lapsed. A link's floors fall together when a longer path ends, and the timings that were still on their way out then looked like 45 ms of queue.
In a small copy nearly every such node cut its uplink, about one in eight to under 1 Mbit/s. Timings that set out before the fall are now left out, and none does.

Many still cut it, for about a second, when their path gets *longer*. That is in the grace, and was left at first.

## A path that gets longer
In 24 small meetings, six last miles turned 12 to 107 ms slower, with jitter of 0 to 20 ms. The gauge cut a healthy link 18 times, five of them to 100 kbit/s. It had compared a reading of each direction.
But the two covered different moments, the tolerance ignored jitter, and scouts made no comparison at all.

| version | false cuts |
| --- | --- |
| a reading each way, alike within 15% | 18 |
| each link's latest round trip, alike within 15% and twice the jitter, on two links of three | 14: trips that straddled the change were slow only on the way back |
| ... of those that met the delay on the way out | 7 |
| **... and a scout proves nothing while the way back is slow** | **1**, as the longer path ended |

So an idle node whose downlink has a standing queue cannot scout. Loss now needs a queue of twice the jitter to be believed at once, and a drain never goes below 80 kbit/s, so that subscriptions get out. Neither was measured alone.
Loss of a half is still taken for congestion, and is so noisy that cuts seldom look fruitless twice running: in seed 110461 a camera stopped for 6 s.

## Not tested
Real shapers with burst allowances, Wi-Fi aggregation, and sharing a link with TCP.
