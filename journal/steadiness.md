# A target that rests

**The problem.** Promise 4 asks every target to stay within 5% from 10 s after a change. Of chaos seeds 20001 to 21000, 31 broke that, and `long-loop` took 6 to 7 s to settle.
The [price rule](rates.md) was stable in all of them. But a target followed its price for ever, ever more reluctantly, and a price has many reasons to move. We printed target and price
for each second of 27 of those seeds, and found four:

| what moved | why |
| --- | --- |
| one uplink's price, by a quarter, 10 to 20 s in | a gateway more or less changes how many copies a weak source must send |
| any price, for a second | a gateway changed hands |
| a price between 1 and the ceiling, again and again | the meeting was hopeless, and its viewers came and went |
| a capacity | the gauge took 10% loss in runs for congestion |

**Decision:** a target *rests*, and is then a constant. A price alone hardly wakes it. What does is **news**: a step of 8% in how much upload there is for each copy wanted. No price can move that, so
the loop seldom wakes itself. Gateways watch their relays for it, and say so with one bit in the subscription. A change that makes no news, such as more loss, is still followed, after 2.5 s down or 5 s up.
And a rise that has to be taken back makes the next one wait three times as long.

## What counts as news
| tried | what happened |
| --- | --- |
| The sum of capacities that the price is made from | It moves whenever relays are borrowed or given back. `many-bottlenecks` had news 11 s after its last change, and settled in 14 to 16 s. |
| **Only steps in each relay's own offer, and its falling silent** | The quick copy then settled in 1.7 to 5.9 s on six seeds. |
| Any news ends a rest | A target that had rested 18% under its price used the next gauge's small discovery to make up for it, 14 s late. Now the price must move with the news. |

## The dip
With ten times the round trips, the first price after a shrink (307) was about right (285), and the next was not: for two seconds gateways hand over, which is load, and it dipped to 235. Since the loop is all but open,
recorded prices can be replayed through other targets for nothing. Three seeds of `quick/long-loop`, replayed:

| target | settles, s | fairness |
| --- | --- | --- |
| follows the dip, and jumps back | 5.7 to 6.5 | 0.90 to 0.93 |
| jumps back sooner | 5.4 to 5.8 | 0.97 to 0.99 |
| does not jump into it, but averages it in | 3.0 to 3.2 | 0.94 to 0.97, and 0.77 on another recording |
| **heeds only 5% of it** | **2.3 to 3.0** | **0.96 to 0.98** |

In the closed loop the same seeds then settled in 2.5 to 3.4 s. A camera that starts among many others now goes by its low guess for 1 s, not 2.5.

## Caps
Three seeds offered more than a link that had shrunk untold could carry, over 10 s later.

- **5329.** At 645 kbit/s a train proved 708. A link's least delay includes a small datagram's own time on it, which there is a tenth of the train's. It is now taken off.
- **20559.** An idle link is cut only gently at first, in case its host had merely stalled. One that had shrunk unseen was thus overrun once it was needed. But a stall's delay never grows, so a queue that does is now believed at once.
- **20517 still breaks it.** A node restarts with an empty disk behind such a link, and believes its cap. With 20 ms of jitter the queue takes 0.4 s to show, and by then a second's worth has gone.
  Only a slow start could prevent that, and it would slow every failover. We did not try it.

## Results of resting
**We hoped for steadiness by construction, and did not get it.** Of the 27 seeds that we had studied, 13 still broke it. On 450 fresh ones (41001 to 41450) the count went only from 14 to 11, and one
offered 4% over a cap of 441 kbit/s (41293, not traced), where none had before. All but one of the 11 are harsh seeds, and they serve half of their pairs or fewer. In those that we traced earlier, gauges and links come and go,
which is news too, or the price stays far off for long enough to be followed. Ignoring that would keep promise 4 by giving up promise 3.

The gain is in meetings that work. Simulated:

| scenario | seeds that exit 0 | settles, s | before |
| --- | --- | --- | --- |
| `rate-swing` | 2 of 2 (1 and 4) | 2.1, 1.8 | 3.0, 3.1 |
| `many-bottlenecks` | 4 of 4 | 2.3 to 5.1 | 1 of 2 |
| its quick copy | 6 of 7 | 3.3 to 5.8 | unmet |
| `long-loop` | 1 of 2 | 5.7, 2.4 | 6.0, 6.9 |
| its quick copy | 4 of 4 | 1.7 to 3.3 | 5.3 to 6.6 |
| `cameras-together` | 1 of 1 | 2.7 | 2.9 |

- `long-loop` on seed 1 has one pair at 97.0%. That viewer and a gateway hand the stream to each other every 3 s, which we saw and did not cure.
- It also serves fewer pairs than it did (0.52 against 0.74), since each misses about 2% of its frames in the untold shrink, right at the line. Part of that is a higher first price, now that slack is slow to fall.
- **Against the best fixed rate,** on three seeds of `quick/cameras-together`: 310, 330 and 290 kbit/s keep promise 3 and 10 more does not. Prices chose 280, 283 and 276, which is 86 to 95%. It is [less now](shortage.md#against-the-best-fixed-rate-again).

## A target that is still
Chaos hides the trouble, since most of its seeds are never quiet for 10 s. So we took the 286 smaller seeds from 70001 on that serve under 80% of their pairs, and struck out their events. **61 were unsteady.**
Their traces showed three causes.

- Each jump began another 5 s of following, so a price that slid was followed for ever. One camera went from 1,500 to 244 kbit/s in 27 s, its load never falling with its rate.
- News came from anywhere in the stream's tree, and in a harsh meeting there is always some. Much of it was [the gauge's false alarms](gauges.md#false-alarms-in-harsh-meetings).
- A price that rests on one uplink steps cleanly by half as routes rearrange, and such a step woke the target.

Now news counts only from the bottleneck that sets the price, and 8 s after it the target is *still*. Rises are what we gave up, since no promise needs one. Counted on those 61, which flatters any change a little:

| version | unsteady |
| --- | --- |
| only reshuffled, by the first scouts | 49 |
| the gauge's false alarms cured | 42 |
| still after 8 s; a fall of a third wakes it, after a wait that grows with the price's past wander | 10 (11 of all 286) |
| ... with no regard to wander, which is simpler | 12 |
| ... or a fall of a quarter, or of a sixth | 11, 14 |
| a fall of a quarter, no wander, and any price over the ceiling wakes it in 5 s | 20 |
| **only a return to a former rest does, and one uplink's price heeds its relays' news** (nearly as kept) | **15** |
| ... and a last chance to rise just before it is still | 20: the price depends on the rate after all, and such rises were taken back |
| ... and one uplink's price follows a fall of 30% in load, not 40% | 24 |

A step of 16% for news, not 8%, changed next to nothing. The return to a former rest is there for a cut that heals, which makes no news if its relays were dismissed meanwhile.
The relays' news is there for `many-bottlenecks`: when a region shrank, a stand-in's own load rose by half while its price was held, and its cameras missed 2.6%.

**In the end 26 of the 286 are unsteady** (at cdc6fce), which is well short of the first version's 11. What we took back for simplicity and for `many-bottlenecks` cost more than the 61 had shown, or the new clocks and repair did; we did not tell which.

**On fresh seeds, 80001 to 81000, 20 are unsteady, where at least 42 were before.** One breaks a cap, by 15%, with a told change on top of an untold one. Of the 206 seeds that we ran both ways, 70 break promise 3, against 68.
About nine of the 20 followed a large fall that made no news, two stopped a camera for lack of room and started it again, and the rest had news with no change behind it. None serves over 70% of its pairs.

[We later changed our minds](#no-sign-no-move) about part of what follows. It is still not steadiness by construction, and we think that cannot be had: from inside, a route that doubles an uplink's load looks just like an untold change. For the same reason the old speed without news (0.3 s down, 2 s up) was not restored.
Quicker waking is just what these counts argue against.

Simulated, at cdc6fce but for the first row. Every run exited 0.

| scenario | seeds | settles, s | served | |
| --- | --- | --- | --- | --- |
| `rate-swing`, at 5e17238 | 1, 2 | 2.0, 1.8 | 99.99%, 99.73% | lowest rate 285-288 told, 249-251 untold |
| `rate-swing` | 3 to 5 | 2.1, 2.7, 3.1 | 100% | 287-291 and 241-250; fairness 0.968 or more |
| `many-bottlenecks` | 1 to 3 | 3.4 to 4.0 | 94 to 95% | at 90a8831, seed 2 exited 1: a camera on about 1 Mbit/s had two pairs at 97.9% |
| `long-loop` | 1 to 3 | 2.6, 5.5, 5.4 | 36 to 47% | its pairs still sit right at the line |
| `cameras-together` | 1 | 2.7 | 100% | |
| `narrow-crossing` | 1 | | 100% | |
| `short-downlinks` | 1 | 0 | 90% | |

## No sign, no move
**We had weighed it wrongly above.** We kept a still target's two quick exits, a large fall and a return to a former rest, for fear of promise 3, and had never counted what they saved.
So we shut both, and changed nothing else. "Fresh" are the 542 smaller seeds of 110001 to 110560. "Known" are 39 meetings that had broken promise 4 at some time, over half with their events struck out.

| | break promise 4: before | after | promise 3 newly broken |
| --- | --- | --- | --- |
| known | 38 | 18 | 0 |
| fresh | 7 | 4 | 0 |
| 21 nearly full meetings of 30, each with one change that alters no upload | 5 | 0 | 0 |

A meeting whose price collapses with no sign has nearly always lost promise 3 already, or has no eligible pair. The exits did save frames there: one played 98% with them and 86% without. We chose the promise.

**Decision:** a still target moves only after a sign of a change, or when its price has been a quarter off for 30 s. That last breaks promise 4 knowingly, since a call of an hour must not stay at its floor.
Few chaos meetings are quiet for long enough to show it, so these counts flatter it. Two unit tests that asked for the quick exits were replaced.

It follows that real changes need signs. The end of a pause or a cut had none, because its relays had been dismissed meanwhile. On 36 nearly full meetings with a cut, a pause or short downlinks, and its undoing:

| a relay that is recruited again | break promise 3 or 4 | unsteady | what else |
| --- | --- | --- | --- |
| the old code, with its quick exits | 17 | 14 | |
| is no news | 14 | 1 | after a pause rates stayed at 139 to 151, where 320 or more fitted; after a cut they stayed too high |
| is news if it had fallen silent | 9 | 2 | rates stayed a fifth low after short downlinks recovered |
| **is compared with what it last offered** | **9** | **3** | rates return in both; a late recruit is sometimes late news |

A member that restarts now counts as a newcomer. Where loss comes in runs, a relay must be silent for 1.5 s longer to be news. Any news ends stillness, even if the price moves only later.
A last chance to rise just before stillness was tried again, and gained nothing in 139 meetings.

### Most of the wandering had one cause
Many of the unsteady seeds had most members behind symmetric NATs. So we drew 118 such meetings, with no fault at all and open peers 40 to 85% full. **47 broke promise 3, and 33 were unsteady.**
Their price counted only the last hop to the walled. The hop from gateway to relay, the trunks and the control traffic can go nowhere else either. So open peers ran at 90% while their price saw 60%, and tipped over 10 to 20 s in.
Then a stand-in's own price collapsed. The same showed that the cameras at their floors "with ample upload" in seeds 90814, 90035, 90767 and 90479 had very few open peers. No gauge had cut in three of them.

On the first 58, with the old target:

| the load that is priced | broken | unsteady | served |
| --- | --- | --- | --- |
| the last hop | 25 | 19 | 0.57 |
| all on the open relays, which [had failed before](rates.md#what-the-load-is) where the walled are few | 10 | 6 | 0.45 |
| ... with parity too, and a goal of 0.8 | 15 | 10 | 0.49 |
| **the last hop times 1.35, or all if that is less** | **13** | **7** | **0.47** |
| ... with a goal of 0.67, not 0.71 | 9 | 4 | 0.44 |

A ramp by the walled's share of the load, in place of the factor, broke promise 3 in 28 of the 118 against 25. Counting far open relays in full broke it in 36 against 29, on later code.
The main number pays for this: overloaded meetings used to serve some pairs at full rate, and now serve all a little below it. Those that serve over 95% and keep every promise went from 51 to 48.

### Results
The later column also has that day's work on routes and clocks in it.

| | before | after |
| --- | --- | --- |
| 118 walled meetings: unsteady, break promise 3, mean served | 33, 47, 0.56 | 0, 29, 0.49 |
| 39 known: unsteady, over a cap | 34, 4 | 7, 2 |
| 542 fresh: unsteady, over a cap, any promise broken | 6, 2, 71 | 4, 1, 63 |
| `quick/long-loop`, 8 seeds: break promise 3; slowest settling | 2; 3.6 s | 2; 6.0 s, and one fairness of 0.897 |
| `quick/many-bottlenecks`, 8 seeds: break promise 3 | 1 | 1 |
| `rate-swing`, seed 2 | serves 98.5% | the same; settles in 1.8 s |

The fresh seeds were looked at while we chose, and their counts are too small to prove much. The two worse seeds of `long-loop` had parted from the old runs before the shrink, so chance may explain them.
**Promise 4 still does not always hold.** Of the seven known, at least three are cameras on uplinks under 1 Mbit/s that stop and start for lack of room. The others that we traced, and the fresh ones, had false or late news.

`nasty/mostly-walled` failed on all of eight seeds before. It now keeps every promise on 16, but on seed 1 its lowest rate is 189 against a goal of 200: most walled viewers sit at one region's open peers until the target is still. That is not cured.

**Caps, traced and not cured.** 90621 is another restart behind a shrunken link, like 20517. In 90743 the first measurement of a 922 kbit/s link was 18% high, and in 90303 an idle node behind a cut had not scouted its shrink.
Those two then passed by chance, and were broken again at b8965d0.
