# A queue that is older than the node

**Decision:** a last mile is presumed to hold a queue until it has stayed level [under a load of our own](#a-queue-that-keeps-still), and most of its links have shown a level floor. That takes about 3 s, or 8 s where
the load is light. Until then, half the round trip to the nearest peer comes off the deadline.

A conclusive probe [now ends the charge without that wait](bug-needless-charge.md).

The sections are in the order in which we learnt them. [What the bound assumes](#what-the-bound-assumes) is as it stood until
[a probe that cannot tell stopped counting as a pass](bug-inconclusive-probe.md).

## The problem
[A link's clock bounds](time.md) rest on one assumption: that its shortest round trip holds no queue. Links vouched for each other, and the chain began at a node's first link,
which was simply believed. If a download already filled the line, half of its queue went into every clock offset, and frames were played that much late.
On kernel networks `download-first`, `upload-first`, `office` and `office-capped` played 133, 463, 6,195 and 7,847 frames late.

Two more faults had the same root.
- **Offices.** A link to a colleague never crosses the shared line, yet it vouched that the line was empty. Such links are no longer evidence of anything.
- **Chaos seed 700007** (margin -2.18 ms). A source's uplink had shrunk, and its own traffic kept a 10 ms buffer full. The links that it then opened all saw the same 10 ms, and so none.

## The rule
1. **The charge** (`mesh/hidden_queue`). Every round trip crosses the last mile, so no queue there is longer than N, the present round trip to the nearest peer. A queue makes frames late only if it is
   on their way: the source's uplink or the viewer's downlink. Each end that has not been shown idle costs N/2, but a link never costs more than the bound that its timings prove with no assumption.
2. **Relays.** A relay's queue is on the way there of one link and on the way back of the next, so it cancels. Only its movement is charged.
3. **The evidence** (`mesh/floor_history`). A queue stands only while a sender keeps it up, and that sender's window moves. A link shows both of its ends idle when its least round trip has been
   level, at its lowest ever, for five periods of 1.6 s, and most round trips lie near it. A direction that loses 4% more than the other is a full buffer, however level. One direction alone takes ten periods, since a slow rise looks like drift.
4. **Afterwards** the links see any new queue for themselves. If they are all lost, the node is charged for as much as its nearest peer has moved away. That replaces the special case for a source that had lost every link.

The charge travels beside the offset, as `queue_doubt`. It does not shift the offset, so frames' ages and the choice of routes are as they were. Repair does plan for it.

## What timings cannot do
A queue of q that never moves reads exactly like a path that is q/2 longer each way. Only a charge that never ends covers it. In the daily call that would be 29 ms for a slow viewer and 10 ms for a source on cable,
and that viewer's 99th percentile is at 135 ms of the 143 that it has. So we assumed something about senders, and not about luck: **no queue stays level to within the jitter for 8 s.**
Cubic moves at least 26 packets in that time, which is 3 ms at 100 Mbit/s. These still passed:
- A transfer on a line of several hundred Mbit/s, if the node starts just as its plateau does and its own traffic is too small to disturb it. The proof is withdrawn when the queue next falls.
- A transfer that is held back by its receiver's window. A nearest peer further than 1.2 deadlines was never believed, which covered the long ones. It also left the audit's distant node with no frames at all.

## What was tried
`chaos --queues` starts a source, relays and viewers behind Cubic transfers with buffers of 20 to 500 ms. A meeting fails if any frame's `play_by` was past its true deadline.

| | meetings that failed | worst margin |
| --- | --- | --- |
| the first link is believed | 136 of 200 | |
| believe a floor that is 2 s old, for as long as the delay stays on it | 63 of 100 | -119 ms |
| the same, but it must have stayed there for 2 s | 51 of 100 | -94 ms |
| any link's floor level for 8 s | 26 of 200 | -114 ms |
| and most delays near it, and the eldest links agree | 6 of 200 | -67 ms |
| and at its lowest ever, with the jitter of the quietest link | 1 of 300 | -2 ms |
| relays cancel, even towards a colleague | 7 of 400 | -73 ms |
| relays cancel only if the stream crosses their line twice | 0 of 400 | |
| **a floor may move by 0.6 ms, for 0.3, beyond the jitter's share** | **3 of 300**, none played late | -17 ms |

- **I wanted 2 s,** because promise 3 begins 3 s after a start. But Cubic's plateau is real: at 98 Mbit/s a queue of 220 ms kept within 1 ms for 4.5 s.
- **A quick sawtooth has a level floor,** since it dips to the same place in every period. And to a link that is timed twice a second it looks like jitter.
- **Charging every relay in full** took 49 ms off a four-hop path in a meeting's first seconds, and froze a picture for a second.

## What it costs
| | pairs served | on time | p99, ms | upload per useful byte |
| --- | --- | --- | --- | --- |
| `daily-call`, seed 1 | 100% | 99.990% | 113 | 1.187 |
| `slow-tail`, five seeds, before | 99.82% | 99.907% | 117 | 1.273 |
| `slow-tail`, seed 1 | 99.76% | 99.899% | 119 | 1.298 |

Both hold every promise. Their nodes are mostly shown idle before scoring begins. Small meetings of restarts pay more: of 200 from `chaos --clocks`, 32 broke promise 3 or 4 where 19 had,
`on_time` fell from 0.961 to 0.910, and pairs served from 0.454 to 0.352. All of these were measured before the last two changes: the loss rule and the wider tolerance.

## Floors that forget
One of 42 runs on kernel networks played 29 frames late, by up to 42 ms: `office-capped`, 52 s into a full downlink. The clock was 54 ms wrong, which is half of that buffer.

A link's floors loosen by as much as its drift is in doubt, and a link that is young when a queue begins never learns its drift. So it forgets 2 ms of the queue in each second. After 50 s it showed none of 100 ms.
The last mile goes by the least that any link shows, so it was declared empty, and the next new link was vouched for behind the queue. The simulator repeats this, with the same timing, once a link opens in the second before the queue.

A round trip does not drift, so the two floors' sum less the base is what has been forgotten. Half of that now counts as queue each way, unless the round trip is steady near its base.
Before, a full buffer gave a negative margin on 16 of 16 seeds, down to -45 ms, and a download on 15 of 16. Both are now tests. The earlier guess, to charge new links, treated only the symptom.

## Most links must agree
`chaos --late-queues` was written to attack the bound's assumptions, and each of them fell.

| assumption | what breaks it | seen in |
| --- | --- | --- |
| one level link shows the line idle | luck among many links, under jitter | `--queues` 2097, 2216, 2293: -24 ms |
| any elder link can tell that the line is empty | its floor holds its peer's queue, which drains as this one grows | reasoning |
| a line once shown idle stays watched | the links that saw it idle are all lost | `--late-queues` 116, 134: -10 ms |
| the error is half of the present queue | a moving queue passes for drift, or drains while another hides that | `--queues` 2178, 2244; `--late-queues` 134 |
| a rise alike both ways is a longer path | an upload at each end | `--late-queues` 184: -3 ms |
| no queue keeps still for 8 s | a transfer held by its receiver's window | `--lines` 22: **50 ms late** |

Now most links must agree that the line is idle, for longer under more jitter. Only those links may then say that it is empty, the charge returns when they are lost, and a link keeps
its charge until it is borne out. That mends the first five. But it ends the charge later, and a meeting whose first queue comes within 13 s of its start then pays for all of that queue.
Five tests that score a meeting's first seconds failed. Shorter periods, of 1.5 s, let Cubic's plateau pass.

**Restarts are not what the charge costs.** Of 200 `--clocks` meetings, the 117 with no restart had `on_time` 0.915, and the 83 with one 0.891. Most of the loss is in the first start, which no memory would help.

## A queue that keeps still
Seed 22 has a download of 300 Mbit/s whose window of 6 MB keeps 130 ms queued for ever. No timing can tell that from a viewer 65 ms from everybody, whom promise 3 covers, or from the audit's
distant node. But **a line with a standing queue is never free.** Whatever is added to it delays all that follows, until the transfer gives way one of its round trips later: by that round trip times the
load over the line's rate. That is 2.7 ms for 5 Mbit/s there, and we measure 2.4. On an idle line the least delay does not move at all.

So each node times 40 small datagrams before, under and after a load, each way (`mesh/load_probe`). The least of 40 is good to 0.15 ms under 5 ms of jitter, where a link's few timings are good to 3 ms.

We built it as a last resort for far nodes (the commit "mesh: probe a far node's line under load before believing it idle"). Then we saw that it finds Cubic's plateau too, on any line up to the 150 Mbit/s
for which the 8 s were reckoned. So every node probes, there is no threshold of distance, and a *telling* probe cuts the wait to two periods.

| | `--queues` 2001-2300 and `--late-queues` 1-200: negative margins, worst | `--clocks` 810001-810200: on time, served, broke promise 3 or 4 | `Forgery.*` on six seeds each |
| --- | --- | --- | --- |
| one level link | 7, -64 ms | 0.897, 0.362, 35 | |
| most links | 0 | 0.862, 0.337, 41 | |
| and a probe if the nearest peer is over 30 ms away | | 0.853, 0.313, 39 | |
| the same, over 60 ms | | 0.859, 0.334, 40 | 23 of 30 |
| **all probe, and it shortens the wait** | 0 | 0.880, 0.371, 29 | 29 of 30 |

The last row is from before the mends below. `chaos --still-queues` was written to attack the probe, and found these:

| a still queue passed because | so |
| --- | --- |
| the peer was a member of a site, with 186 kbit/s of its line, and sent next to no load | The padding that comes is counted. A pass of the uplink lapses when the node could send twice as much. |
| two colleagues probed one line at once, and each one's load filled the other's gaps | They take turns, and one's pass serves all. That also took a site's download from 2.3 copies back to under 1.5. |
| other nodes' probes happened to raise the first phase and the last | It takes two passes, and one more for each failure, up to three. |

**Slow downlinks were the hard part.** 5 Mbit/s fills an idle line of 3, which then looks queued.
- Halving the load after each large rise never settled: media kept the line busy, the retries overran it, and its estimator was cut again and again.
- A standing queue rises in proportion to the load, and an overrun does not. So the same path is tried with a load that would still show four tolerances. Accepting half of that let 7 of 100 still queues pass.
- An estimator's burst can add 10 ms to a rise on a fast line, which made the next load too light. Only a rise of a quarter of the load's length now shows a slow line.
- On a line of 6 to 10 Mbit/s each timing waited behind a datagram of the load, and failed by a millisecond. The load now ends halfway through its timings.
- Hiding the probe's delays from the estimator changed nothing. A downlink that is known to be short is now probed with a sixteenth of its rate.

A node sends about 140 kB and takes in as much, once. When all asked the one strongest peer, that took 11 s among 15, so any peer half as strong will do.

**A node that loses all its links** probes again at once, and is then charged only for how far its nearest peer has moved. A link's own charge used to wait until the source's end had vouched for it, which
takes seconds on the few timings that a viewer sends. Calm at both ends is now enough: a camera that is paused for 8 s holds promise 3 on 48 of 48 seeds, from 30 of 32.

## Measured
Fresh seeds, with the clock as it stands, before the rate target was rewritten. None played a wrong or late frame.

| `chaos` | seeds | negative margins | on time | broke promise 3 or 4 |
| --- | --- | --- | --- | --- |
| plain, from 740001 | 1,000 | 0; the least is 0.40 ms | 0.955 | 169 |
| `--lines`, from 2001 | 240 | 0 | 0.954 | 58 |
| `--queues`, from 30001 | 2,686 | 0 | 0.980 | 575 |
| `--late-queues`, from 30001 | 891 | 0 | 0.978 | 231 |
| `--still-queues`, from 30001 | 971 | 0 | 0.934 | 182 |
| `--clocks`, from 840001 | 3,332 | 0 | 0.893 | 494 |

Two earlier forms ran 17,400 more, with one negative margin: -0.19 ms, in `--late-queues` 20872. Plain seed 70109, whose last miles change length every 0.8 s, had -0.06 ms. So a clock that is vaguer
than 2.5 ms now gives up another millisecond. `--lines` 653 had **-63 ms** in one form, and passes by luck: it has a still queue under 20 ms of jitter, which is beyond the probe.

On kernel networks, three runs of all 14 cases played no late, wrong or misordered frame. That was before the last few changes; a fourth run, after them, played none either. All four were on cores so crowded that every case missed some other bound.

**The first seconds are not won back.** `--clocks` plays 0.89, as it did with the unsound bound, against 0.96 with no charge at all. Those meetings are scored from 3 s after a start, and are full of slow lines and jitter.
The clock's unit tests still have little slack: on 16 other seeds of their network they miss a limit on uncertainty 12 times, from 18 when a vague link was timed every 250 ms and not 200.

## What the bound assumes
**That a queue which is older than a node either moves, or rises under the probe's load, by about 0.5 ms.** It is more under heavy jitter: 0.7 ms at 5 ms, and 1.8 at 20. For a transfer with a path of 30 ms, these are the fastest lines
on which a perfectly still queue is found with some margin:

| load | queue of 20 ms | of 130 ms |
| --- | --- | --- |
| 5 Mbit/s: the peer, or for the uplink the node, can send 10 | 300 Mbit/s | 1,000 Mbit/s |
| 1 Mbit/s: nobody can send more than 2 | 60 Mbit/s | 200 Mbit/s |

Linux's largest window keeps 66 ms queued at 500 Mbit/s, which is found, and 18 ms at 1,000, which is not. A frame can then be 9 ms late, less the 5 ms in hand on a line that is not lopsided.
No load that a meeting can afford would close this. Only a charge that never ends would, at [the price above](#what-timings-cannot-do).
A full buffer that is kept full by a sender who never gives way cannot rise. That is told by its losses.

## What is left
- The charge still costs a node's first 3 s, and 8 s or more if its downlink is slow, the jitter is over 10 ms, or no peer is strong. Two people more than about 130 ms apart, round trip, see nothing until then.
- The first probe overruns a downlink of under about 6 Mbit/s for a tenth of a second.
- A slow downlink that its own media keeps busy fails the probe by chance, and may stay charged for half a minute (`chaos` 300363). Routes are chosen without regard to the charge.
- More timings in each phase would make the probe as sharp under heavy jitter as without.
- A link behind a queue in either direction is seldom vouched for, and then stays at its proven bound. A viewer who uploads all through a call thus loses the whole queue, where half would do.
- The bound is now three mechanisms: floors, a vote and a probe. With a telling probe the vote only picks the links that watch the line, and something simpler might do that.
- The lab's rival designs do not charge the doubt.
