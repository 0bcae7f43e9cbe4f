# Long freezes: their causes, two mends, and seven remedies that showed no gain

All figures are simulated. **The share of drawn meetings that freeze a pair for over 3 s did not fall.**

## The causes

We traced the longest freeze in each of the 27 meetings that had one, of 392 from `chaos --seed 640000` and `--lines` 650000.

| cause | seeds |
| --- | --- |
| A source or a site on under 1 Mbit/s. Where we counted, control took half to three quarters of it, and no probe of it ever ended. | 640005, 640007, 640123, 650003, 650047, 650071, 650167 |
| A line that stays untested for long: heavy jitter, light loads, a site, or a late start | 640071, 640081, 640219, 650051, 650056, 650131, 650183 |
| A node with no neighbour at all, mostly among NATs after a move or a cut | 640066, 640103, 650083, 650101, 650148 |
| A clock that is vague behind a queue | 650036, 650041, 650144 |
| A source that serves nobody after many came back with empty disks, which looks like [the wait for orders](bug-every-folder-lost.md) | 640053, 640197 |
| 22 trunks at a source on 1 Mbit/s, most of them of viewers who got no frame | 640088 |
| A gateway that shed cameras which it carried anyway | 640055 |
| A viewer that took 8 s to ask for a restarted camera | 650169 |

So about half wait for a [load probe](standing-queues.md). Where strong peers are few, most requests for one go unanswered: 5,165 of 6,234 in 640071.

## Kept: a thin end's links rest

A link whose clock is vague is timed five times a second. On a thin line it never grows sharp, so in `field-line` bare timings took 20 of the satellite's 128 kbit/s for good.
Such a link now keeps the usual pace if either end has under 20 kbit/s for each link, and under 400 in all.

| `field-line`, seeds 11 to 30 | busiest second of the downlink | seeds over 100% | speech played |
| --- | --- | --- | --- |
| before | 99.8 to 112.5% | 19 | all |
| after | 89.5 to 102.5% | 1, and 2 at 100.0 | all |

Those are from 20 s on. On seed 1, before the change, the line was offered up to 2.4 times its rate while its member joined, and it heard nothing for its first 10 s. We did not mend that.

**A wrong guess** was that 400 kbit/s alone would do. Four members on such lines can afford their timings, and under 20 ms of jitter a rate was unsteady without them (chaos seed 9).

## Kept: one member of a site finishes its probes

Only one member of a site probes at a time, and another began in each pause. But passes and repeats count only at the member who made them, and each colleague's first pass wiped the others' tallies.
A member now keeps its turn for half a second more, and a pass that tells no more leaves a tally alone.

| a site of ten under 10 ms of jitter, eight seeds | until its downlink is tested |
| --- | --- |
| before | 7.2 to 11.5 s |
| tallies are kept | the same |
| and turns | 3.9 to 5.5 s |

The wiped tally was seen in 650144, where a colleague probed later. Its mend has no measured gain by itself.

## Not kept

These are in the commit "try seven remedies for long freezes", which the next one takes back. Each ran only on the seeds that suggested it, once. Rows with a star had the first form of the resting links too.

| remedy | longest freeze, s |
| --- | --- |
| A request for a probe goes ahead of the mesh's other letters * | 640005: 17.9 either way, but 86% on time for 74%. 640007: 8.5 for 6.6. 650003: 7.1 for 0.8. |
| and a swamped source probes its uplink all the same * | 17.9, 8.5 and 1.0 |
| A strong peer serves up to ten probes at once, by the sum of their loads | 640071: 4.1 for 6.7 |
| Peers whose load can tell are asked first | 650056: 6.7 for 5.0. 650131: 8.5 for 9.8. With the row above, 640071: 2.0. |
| Repeats are spaced out gradually after the tenth | 650051: 19.5 for 20.6 |
| No trunk at a full source, if it would be late too | 640088: 13.1 for 26.0. 650131: no change. |
| A camera that is carried for others is not shed | 640055: 3.6 for 8.6. But three overloaded hubs shed more on two seeds of six. |

The third and fourth rows are worth a trial on hundreds of seeds.

A probe of a thin uplink could be sent ahead of the media, so that it ends. We did not build that: a full pacer sends at the same rate before, under and after the load, so a standing queue might pass.

## Where it ended

| fresh seeds | meetings | froze a pair for over 3 s: before; after | `BROKEN`: before; after |
| --- | --- | --- | --- |
| `chaos --seed 700000` | 250 | 14; 14 | 32; 33 |
| `chaos --seed 700250 --lines` | 250 | 19; 20 | 59; 57 |

`--lines` 700289 now freezes a pair for 5.7 s, where it had for 0.1. We did not trace that.

Before the changes, a frame in `--lines` 700491 could have been 0.6 ms late, though none was. Its viewer had passed two probes whose delays crept up by half a millisecond, in a meeting with downloads behind buffers of 10 ms.
Its margin is now 0.8 ms, but nothing was done to close that hole.

## A stricter and sharper probe, not merged

It is kept as c02604bf. It fails `OnMobileNetworksAreSeenThroughFarStandbys` (93% of pairs, for 96) and `quick/cameras-together` (settled in 6.1 s, for 6). Neither was traced.

**Luck.** In 700491 six probes of one site did not pass. A third member then passed two, since a failure counts only at the member who met it. Behind a queue the rise is typically 0.6 of a telling one, and so often within the tolerance.
We tried three rules together: colleagues share failures, a rise of over a third of a telling one is no pass, and it takes two passes that could tell.
In 48 meetings with downloads behind buffers of 10 to 30 ms, the first two took false verdicts from 13 to none. Under 20 ms of jitter they changed nothing: 11 for 10, in 24 meetings.

**Speed.** These are the seconds for which an idle downlink, and a camera's uplink, stay charged among 24 members under 20 ms of jitter, three of them on 20 Mbit/s. Nine seeds.

| remedies | downlink | uplink |
| --- | --- | --- |
| none | 13.3 | 10.8 |
| all | 7.0 | 5.7 |
| without phases that are up to four times as long | 9.8 | 6.9 |
| without serving probes at once whose loads do not meet | 11.8 | 4.5 |
| without asking first those who can tell | 7.8 | 5.3 |
| without leaving a failed probe out of an uplink's lag | 7.1 | 7.3 |
| without four tries at a second opinion | 7.4 | 7.7 |
| without any one of three shorter pauses | 7.0 to 7.1 | 5.9 to 6.8 |

With the three rules and the first five remedies, 24 of 500 fresh meetings froze a pair (`--seed 930000`, and `--lines` 930250). No control was played on those. The present code freezes 33 of the 500 from 700000.

**700289 is a site that starves itself.** Behind an upload, with 10% loss, its members' shares of the line fall to 25 kbit/s or less. They lose their links, and are still cut off 10 s after the upload has ended.

## Counted again, with guests

These fresh seeds were played at 0.3.0's code before the mends of [fast clocks](bug-runaway-clock.md#clocks-that-are-further-off), [dips](bug-starved-after-a-dip.md) and [slow paths](bug-lone-viewer-on-a-slow-path.md). There was no time for 500 of each.

| | meetings | late, or could have been | over a cap that was given | over a line's rate | froze a pair for over 3 s | broke promise 3 or 4 | left a guest dark |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--lines`, from 61100001 | 243 | 0 | 0 | 8 | 8 (3%) | 42 (17%) | |
| `--guests`, from 61200001 | 181 | 0 | 0 | 8 | 39 (22%) | 95 (52%) | 7 |

The commonest cause with guests is TCP: in 14 of the 39, an end of the worst pair has UDP blocked. In the seven of those that were read, the path loses 1 to 4%, which presumably leaves TCP too little for the pictures. No mend was tried.
In 61200040 a guest whose host is 76 ms away stays dark, on a network with no loss. `known.dark-guest` plays that.
