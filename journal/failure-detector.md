# One failure detector

## The problem
A peer was judged by whether it *answered*. So viewers stayed for good with a gateway that answered and delivered nothing, and one member that claimed a huge upload and dropped its
media left 38 to 49% of a meeting's video playing. The watchdog also had a rule for each failure that we had met: four probes, or two if the peer seemed lifeless and losses came singly;
none while this node was stalled; and a class of its own for patience.

## The rule
`estimate/failure_detector` is a cumulative sum test. A miss adds `ln(0.9 / p)`, where `p` is the chance of that miss from a sound peer. An arrival takes off likewise. At 7 the peer has failed.

| what should have arrived | how we know | `p` | misses that it takes |
| --- | --- | --- | --- |
| the answer to a probe | we sent it, and a datagram that left after it has been confirmed | the link's loss, then its persistence | 2 on a clean link, 3 at 2% each way, 11 in runs of three |
| an upstream's frames | its `Feed` names its newest frame, and still none has come by the next `Feed` | three times the link's loss | 3 |
| a symbol given to a relay | a request for repair says who brought what did come, and the ledger says who should have | a half | 12 |

- A verdict on probes ends with the next answer. The others can only be tested with work, so they lapse after ten deadlines, double each time that they are repeated, and take half as many misses to repeat.
- No one member's word counts twice in a row, so nobody can have a relay given up by itself.
- **A new upstream must deliver before the old one is dropped.** Its word used to be enough, so a low price drew viewers to a liar. Now that costs them nothing.
- **A relay's capacity is believed a step at a time:** a quarter more with each offer that follows work of which nothing went missing.

## Figures
`scenarios/swallowers.toml`, with 200 people: three of the busiest relays swallow, and then two offices boast.

| seed | pairs served | on time | longest freeze |
| --- | --- | --- | --- |
| 1 | 100% | 99.92% | 450 ms |
| 2 | 100% | 99.92% | 340 ms |
| 3 | 99.99% | 99.91% | 468 ms |

All three kept every promise when the detector landed. With the new target and clock, **seed 3 breaks promise 3**: one phone plays 97.8% and 97.9% of two far cameras. That was not traced.

## What we tried
| option | what happened |
| --- | --- |
| Blame a relay on each request in which it was the missing one. | It found swallowers. But in an overload it rested the slow relays, which overloaded the rest: `quick/shared-relays` fell from 100% served to 64% on one seed of two. |
| **Count once for each frame, by a majority of the relay's group, and take no request for good news.** | 100% on three seeds, and 3 verdicts in 17 s where there had been 141. Slowness is left to prices. |
| Count an upstream's newest frame as on its way, and the others as missed. | 59 false verdicts in the first second of a call, and 25 after one failover, when gateways got several frames at once. |
| Count frames only at the next `Feed`, and only if nothing else comes from that peer. | Behind a bridge that had just narrowed, 45 false verdicts, and freezes of 2 s for 0.7. The gateways had the frames, but too late to pass on. |
| **And the `Feed` says how old the newest frame was.** | None, and 0.7 s again. |
| Give no verdict while this node hears unusually little. | That was the rule for stalls. A phone with one gateway hears just as little when that dies, and waited 640 ms. |
| **Give none until some other peer confirms a later datagram,** as QUIC does for packets. | One rule for a stall, a cut and a dead sole gateway. |

We guessed that the hard part would be to catch a liar. It was not to convict the honest: every false verdict came in an overload, and made it worse.

## The second after a failover
`quick/storm` allows 1 s for recovery, and took up to 1.9. Finding the dead took 100 to 200 ms. The rest was the standby. One went from 34 subscribers to 154. Its queue made it use large groups, those were slow,
viewers asked for what was only late, and the answers took 60 to 115% of its uplink and kept the queue there. Meanwhile a phone led each large group, so the only other public member was drawn to serve all twelve.

| recovery in s, on the first 28 s of seeds 2, 3, 6, 8 and 11 | |
| --- | --- |
| **requests that can be repeated wait for a backlog of 10 ms, and viewers with a choice avoid a relay that has just turned dear** | 0.8, 0.9, 1.1, 1.4, 0.5 |
| they wait while the recent queue is over 7 ms | 0.8, 0.2, 0.9, 0.2, 0.9 |
| or instead, a standby's load counts for more than twice as much in its choice | 0.8, 0.3, 0.9, 0.2, 0.3 |
| both | 0.1, 0.8, 0.4, 0.2, 0.2 |
| both, counting the stream in question too, so that a weak member is not chosen for being idle | 0.7, 0.4, 0.2, 0.3, 0.1 |
| that choice of standby, with only the 10 ms | 0.8, 0.1, 0.3, 1.3, 1.5 |
| and requests also wait while the uplink's load is over 1 | 0.8, 0.3, 0.8, 0.4, 0.5 |

The rule of 7 ms recovers best, but it also acts in a meeting that is merely busy, and two tests of rates failed with it. The last row passed 16 whole seeds of 16, at 0.1 to 1.0 s.
**Only the first row is in use.** It passed 6 seeds of 8 under the old target. Under the new one it passes all 8, but with little slack: 0.7, 0.8, 1.0, 0.7, 0.1, 0.9, 0.2 and 0.2 s.

Adding the backlog, or a multiple of the relays' queue, to the ledger's times of arrival did no better than chance over four seeds, and delays every repair. Smaller groups did not help either.

## On trial
The commit "route: little work for a peer on trial, more standbys, and no early answers on a full uplink" has the last row above. It also puts a peer whose verdict has lapsed *on trial*: it is named as no gateway,
is not used between a source and its gateways, and gets no more to relay than the relay in the middle. Without that, boasters whose verdicts lapse together can carry whole frames between them, and then nothing tells against them.
In a call of 50 with three cheats, that took the runs that keep every promise from 4 of 6 to 6 of 6. It came too late to be tested with the new target and clock, so the next commit took it out. [The trial is now in use](bug-swallowers-return.md). The rest is not.

## Chaos
Seeds 300001 to 300600 had **119 BROKEN, 40 of them everyday ones**, with the detector and one price. That is 198 in a thousand, against 127 at `d212eee` and a goal of 40. None played a wrong or late frame.
Of 950 fresh seeds from 310001, 171 were BROKEN, 60 of them everyday ones. Of 200 with `--lines` from 320001, 57 were, and one could have played a frame late (320057).
Those two runs had the wider choice of standbys. All three came before the new target and the load probe.

We traced the worst pair of 115, and sorted them by the first row that fits. That is a sorting, and no proof.

| the worst pair | all | everyday | that hold at `d212eee` |
| --- | --- | --- | --- |
| saw nothing of most of the frames that it missed. Where we looked, every public member had died or moved, the viewer was flooded, or half the links lost half. | 12 | 2 | 1 |
| **got its frames, but had 20 to 90 ms taken off the deadline** for [queues that it could not rule out](standing-queues.md) | **51** | **25** | **22** |
| had a path of 100 ms or more, or an uplink at 85% or more on it | 20 | 6 | 1 |
| lost frames that parity or repair did not make up for, mostly in runs | 11 | 1 | 2 |
| none: the breach was a slow recovery | 12 | 2 | 0 |
| none: an unsteady rate, or a cap | 3 | 0 | 2 |
| none: it held on the next build | 6 | 1 | 3 |

So the rise is the price of a stricter promise 2, in meetings where everybody's nearest peer is far away. Slow failover is a tenth of the count at most, and a better detector cannot reach the goal.

## What is not solved
- **A gateway that also lies about what it has** passes for a source that has paused, [until others contradict it](bug-false-pause.md). To tell them apart sooner, a quiet source would have to send signed keep-alives down its stream.
- A swallower between a source and its gateways is hidden by parity, and costs a region a frame now and then.
- One that quotes an overload is not judged on its frames. Only its price sends its viewers away.
- A gateway's death still costs its viewers 3 to 6 frames. To cost none, every stream would have to come by two ways at once.
- The strength that a member announces is still believed in the choice of a gateway, so a boaster is tried once by each neighbour.
- Silent offers (`route/relay_pool`), gateways that turn slow (`route/watchdog`) and membership (`mesh/vigil`) keep rules of their own.
