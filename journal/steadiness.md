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
- **Against the best fixed rate,** on three seeds of `quick/cameras-together`: 310, 330 and 290 kbit/s keep promise 3 and 10 more does not. Prices chose 280, 283 and 276, which is 86 to 95%.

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

It is still not steadiness by construction, and we think that cannot be had: from inside, a route that doubles an uplink's load looks just like an untold change. For the same reason the old speed without news (0.3 s down, 2 s up) was not restored.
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
