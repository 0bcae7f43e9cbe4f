# One price for routes and rates

This design replaced the old prices, borrowing and dampers, which are last in commit `b17c86d`. Its first form, `b11e363`, failed nine tests and was taken out again for a while.
[target](target.md) tells how those were mended, and has the final figures. [docs/rates.md](../docs/rates.md) has the rule as it stands.

## The problem
The old rules passed the daily call. On an uneven map they cut every camera while most uplinks stood idle, because a price only ever lowered rates, and never moved load.
Each failure had got a rule of its own: a goal, a held price, upheavals, borrowing, bypasses. At `d212eee`, 2 of 48 drawn days held, and rates were 140 to 315 kbit/s.

## The rule, in its first form
Every uplink has one price, in deadlines per copy of a stream:

    load  = needed / capacity + 1.5 × queue / deadline + room for a key frame     (each of the last two at most 0.15)
    price = 0.85 × e^((load − 0.9) / 0.1)                                         (a straight line past 1.02)

1. **A path costs** its arrival time, a steep term near the deadline, what repair it needs, and the price of each copy that it causes.
2. **Load moves first.** Viewers and gateways sample a few quotes, which ride on `Subscribe` and `Feed`. They move with a chance that grows with the gap in load, if the gain
   is over 0.06 plus 35% of the price. A request carries the highest price that it will pay, so a stale quote cannot bring a herd.
3. **Rates give way last.** Each viewer reports the rate at which the uplinks on its path would sit at a load of 0.9. A source heeds a quorum of 2% and one more: at once if most viewers
   are short, and otherwise after 2.5 s, in which load may move away.
4. **A target rests.** It follows its limit closely for 4 s after an overload or a step up, and otherwise stays within a dead band.

Prices are quoted at the rate that a camera aims for, not the rate that it sends. Otherwise a cut removes the pressure that would have moved the load.

## Figures
Drawn days 7101 to 7132, of 600 people, which neither design had seen. A day *holds* if it keeps every promise and meets every expectation. It is *at rate* if it reaches the
rates asked, keeps promise 4 and serves 95% of pairs.

| | held | at rate, those that held included |
| --- | --- | --- |
| the old rules, all 32 days | 4 | 6 |
| one price, all 32 days | 14 | 20 |
| one price, the 22 days that ask for full rate | 13 | 18 |
| one price, the 10 days with a shortage | 1 | 2 |

The old rules cut the other 26 days to between 110 and 348 kbit/s. Under one price, the other four days at full rate served 89 to 95% of pairs. The other eight shortages settled at 72 to 97% of the rate asked. Upload per useful byte was 1.24 to 1.49.
Our goal was 10 held and 20 at rate, of 24. The first 24 of these give 11 and 15.

From single runs of an earlier form: the daily call served 100% with a median of 64.7 ms, against 64.5. With only 12 public members it served 100% at full rate. rate-swing, at 200 peers,
settled in 3.3 s. Extra loss was answered in 0.8 to 1.2 s, and a slower relay in 0.8 to 2.1 s. Narrow crossings held on 7 of 10 fresh seeds, where `d212eee` holds none.
The commit has an entry of its own on crossings, and also holds the work on [small MTUs](small-mtus.md) and [stalls](stalls.md).

## What we tried
Two whole designs for moving load were built: a surcharge that every viewer answers at once, and moves by chance with a limit price. The old rules, which only borrowed relays next door, are a third.
These are development seeds, a few days each, so only large differences mean anything.

| option | what happened |
| --- | --- |
| Count all of a public member's load against the rate. | 4 of 8 calm days held, and the rest were cut to 284-351 kbit/s. Offices stood at 0.83 and cable lines at 0.58, yet only a quarter of the offices' traffic was for viewers that nobody else could reach. |
| **Count only the load that cannot move elsewhere.** | Eight development days held. Signed frames and smaller datagrams then took some of that back. |
| Move load by a surcharge on overloaded uplinks, with no limit on moves. | 25,000 moves a second, and upload of 1.61. |
| **Move by chance, with a limit price and a budget for each node.** | Kept. |
| Leave most redundancy out of the price, since it can give way. | 83 to 92% served. A viewer does not care why a queue is long. |
| Seat far viewers on the 8 strongest relays. | Worse than on 16 to 18. |
| Make no cut while routes form. | 89% served. |
| Learn the overhead slowly, or only at rest. | A cut took 10 s. |
| A dead band that trails the limit, like backlash. | It followed the slow saving as routes settle, and rates took 15 to 20 s to rest. |
| Add the source's own queue to its quotes. | 4 ms more median delay. |
| Filter quotes by room; cost by measured age; divide prices by their mean; a steeper price for relays. | Each was no better, or worse. |

We guessed that moving viewers would be the hard part. It was deciding which load should count against the rate. We also meant to end with fewer constants, and did not: the rules are
fewer, but `src/` grows by 1,500 lines, with sites, stalls and crossings included.

## What the first form failed
| test | what is wrong |
| --- | --- |
| `Camera.ReturnsToItsCeilingAsSoonAsThePriceAllows` | A step from 330 to 420 kbit/s is not taken for room, probably because the average that it is compared with has already begun to follow it. That commit also starts this test from 330, not 350: put that back. |
| `PriceLoop.ABriefDipCutsNothing` | A dip of 200 ms that all viewers share cuts to 257 kbit/s for a second. |
| `PriceLoop.NewcomersGetTheirShare` | The dead band leaves cameras at 195 kbit/s, where 180 is fair. |
| `quick/many-bottlenecks` | A camera rises long after a change, which breaks promise 4. 4 of 8 seeds pass. |
| `quick/storm` | Recovery takes 1.1 to 1.9 s, where 1 is allowed. 3 of 8 seeds pass. |
| `nasty/bursty-loss` | One pair plays 97.75%. |
| `nasty/phone-cameras` | Not traced. |
| `ASite.ShedsTheSameCamerasForAllWhenItsDownlinkIsShort` | Six cameras are shed, where five would do. |
| `Meeting.AWalledMemberSoonFindsTheOthersWhenEveryOpenOneRestarts` | 2.0 s, where 1.5 is allowed. Not traced. |

We took the first four for one fault, the target's rule for telling a step from noise. They were three.

We swept the constants to see whether any were simply wrong. Each setting passed a different few of these tests, and over eight seeds none was better: doubling the cost of a gateway's
demand took `many-bottlenecks` from 4 of 8 to 2, and `storm` from 3 of 8 to 4 of 7. A setting that passes every test's own seed could be found, and would mean nothing. We kept the defaults.

## The rules in detail

As they stood when [the manual](../docs/rates.md) was shortened.

**Load moves first.** A gateway draws relays by their price. A viewer hears a few **quotes** with each answer from its upstream, from gateways in any region, and moves if one is cheaper
by 0.06 plus 35% of the price. A gateway does the same for all who depend on it. Those with time to spare go round, and those without it get the quick paths. The old upstream is
kept until the new one delivers. A source that many depend on lets only [a few lone viewers](lone-trunks.md) move to itself, at any price.

**Rates give way last.** The **fair rate** of some uplinks is the rate at which their cameras would bring them to a load of 0.9:

    fair rate + 80 kbit/s = (present rate + 80 kbit/s) × 0.9 / load          80 is what a camera costs at any rate

Each viewer reports that of its path, under a key that only it and the source share. The source goes by a quorum of 2% and one more, so neither a liar nor a hopeless corner can cut the meeting.
If most viewers are short it answers in 0.2 s, or in 0.6 s to a mild shortage, which gets 2.5 s below a cut rate that is at rest. Otherwise it gives load 2.5 s to move. Its own uplink and a proxy's limit it at once, since nothing can move off those; only a target at rest first lets a moment's dip pass.

**The target moves only after a sign of a change, and at rest it does not move at all.** It follows the limit closely for 5 s, takes any further room of 20% until 9 s have passed, and then rests. Figures are in load.

| sign | what counts |
| --- | --- |
| most viewers, or its own uplink, are short | by 13%, or by 6% if it is at its ceiling and the limit has just fallen. If the viewers' limit was already wandering by that much, so mild a fall must last 2.5 s. |
| the worst off stay short | by 21%, or by 30% at its ceiling, where they first give up their parity. So no quorum of viewers stays more than that past the goal, unless cameras are at their floors. |
| the limit steps up | by 16%, to 20% above the target or to where full rate fits. A step past the ceiling is reported only in part, and counts from 10%. Its own uplink's must step by 30%. So must that of the worst off, and stay there for 2.5 s. A dip that is over within about a second of its cut counts too. |
| somebody joins, or a camera starts or stops | at once. Room that has crept up since the last change is taken now. |
| there is plainly room | full rate has fitted with a tenth to spare for 2.5 s, or 70% more than the target has |

A limit that has lately wandered, or whose rises had to be taken back, is believed more slowly: for the next 30 s a rise must last 5 s.
After a wander a fall must last 2.5 s too, unless it halves the load that fits. Frames can be lost meanwhile.

**Why it does not swing.**

| loop | why it is stable | tried with |
| --- | --- | --- |
| rates | Load and the rate that made it are reported at the same age, so the fair rate hardly moves when cameras answer it. | three times the loop's delay, and encoders a second late and 20% over (`PriceLoop`) |
| moves | Each viewer moves by chance, 0.8 times the gap in load. Its request names the most that it will pay, and a gateway counts those that it has just taken, so a stale quote brings refusals and no herd. No move is worth undoing. | three times the age of reports (`long-loop`) |
| the two together | Prices are quoted at the rate that cameras aim for, so a cut does not take away the reason to move. While a large cut is on its way, no gateway hands a stream over by choice. | drawn days with a shortage |

Code: `src/control/{price,path_cost,fair_rate,recent_limits,target}.h` are the rules, and `src/route/{quotes,path_choice,fair_rates}.h` carry them out.

### Limits
- While processors stay short, each try at a higher rate breaks promise 4's steadiness, and [can cost frames](../docs/known-issues.md).
- A feed through `tidemesh publish` can leave out only the frames that no other needs. One with no temporal layers keeps its frame rate.
- After a shortage that nobody was told of, routes take 10 to 20 s to settle. A rate must rest after 10, so it can rest a third, or a little more, below what fits in the end, until the next sign of a change.
- A line that comes back by small degrees gives no such sign until 70% more load fits, or full rate with a tenth to spare. A camera can so stay at about half of the rate that fits, or at a floor of 100 kbit/s under a limit of 225.
- Promise 4's steadiness has no exceptions, but [it is still broken](bug-restless-target.md) where a limit moves far by itself: from inside, that looks just like a change that nobody was told of.
- Some cuts are [needless](bug-needless-cuts.md). With only thin relays in a region, cameras can stay up to a sixth under their ceiling though the meeting has twice the upload.
- A proxy gives its cameras 31% of its uplink, even if nobody else wants the rest.
- On an uplink of 1 Mbit/s, a key frame of 8 KB takes 64 ms, so such a camera's pairs are seldom eligible, and can miss frames. Those that are eligible play 98% (`nasty/one-megabit`).
- Promise 4 holds for a line that shrinks untold, too. The cases in which it is still broken are [bugs](bug-overrun-lines.md).
- Loss of a half on the way out alone, or on a line that is neither told nor yet measured, passes for congestion. It keeps a camera low until a few seconds after it ends. That is a [bug](bug-loss-or-overflow.md).
- Where a few open members carry many behind symmetric NATs, pairs can play under 98%, and a rate can move late. Both are [bugs](bug-behind-eased-tests.md).
- Cameras behind symmetric NATs share their own stand-in's uplink equally, and leave one that offers much under 4 Mbit/s, but do not move to even out two stand-ins.
- Where ceilings differ widely, the fastest cameras are cut up to 15% sooner than they need be.
