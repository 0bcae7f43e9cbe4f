# How do sources set their rates?

**Decision:** an explicit rate. Each gateway scales the cameras' *announced* rate by how much more, or less, its relays
could carry, and each source takes the lowest answer. No part of the loop integrates. [docs/rates.md](../docs/rates.md)
describes it, and [gauges.md](gauges.md) tells how capacity is measured. This entry is about the rule. What it took to make a
whole meeting keep its promises under it, and the latest figures, are in [shortage.md](shortage.md).

## Three rules
`scenarios/rate-step.toml`: 80 peers and 17 cameras; at 15 s the strong relays lose two thirds of their upload and three
more cameras start. All rules got the same signal, a region's load over its capacity against a goal of 0.63, so only
the rule differs. One seed each. The losers are in the commit "rate: AIMD and a dual price rule, to compare with"
(`--tune rate_rule=1` or `2`, `--tune rate_gain=G`).

- **AIMD**: each source cuts by 15% twice a second while told "too much", and otherwise adds 20 kbit/s a second.
- **Dual price**: each gateway integrates its excess load into a price, and a source sends at its ceiling over the highest.
- **Explicit rate**: `price = (rate + 80 kbit/s) * (goal / load)^G - 80 kbit/s`, with G = 1. The 80 is what a camera costs at any rate.

![Every source's target over time, under each rule](images/rate-rules.png)

"Swing" is the furthest that any source's one-second mean strays from its own mean, from 25 to 45 s; promise 4 allows 5%.
"Late" is an encoder that follows a second late and overshoots by 20% (`--encoder-lag-ms 1000 --encoder-overshoot 1.2`).
A settling time above 25 s means never.

| rule | settles, s | swing | fairness | lowest rate | late: settles, s | swing | fairness |
| --- | --- | --- | --- | --- | --- | --- | --- |
| AIMD | 28.1 | 31% | 0.79 | 219 | 28.4 | 45% | 0.88 |
| dual, gain 0.3/s | 9.2 | 4% | 0.94 | 261 | 17.9 | 18% | 0.88 |
| dual, gain 1/s | 18.0 | 8% | 0.80 | 248 | 26.2 | 40% | 0.70 |
| dual, gain 3/s | 26.9 | 42% | 0.76 | 221 | 28.7 | 101% | 0.87 |
| **explicit, G = 1** | **1.5** | **1%** | **0.98** | **256** | **2.4** | **1%** | **0.99** |
| explicit, G = 2 | 5.3 | 2% | 0.97 | 255 | 27.3 | 33% | 0.97 |
| explicit, G = 3 | 28.6 | 26% | 0.95 | 255 | 28.2 | 70% | 0.96 |

AIMD is the swing that the project set out to cure. The dual rule is either slow or unstable, as an integrator behind a
delay must be. It is also unfair: a dozen gateways integrate the same error, and nothing brings their prices together.

## Why the winner is stable
Take logarithms. Let x be the rate that the encoders really produce, and let the load be `e*x + c`, where e is how
strongly load follows rate once the fixed 80 kbit/s is allowed for, and c is set by capacity. The price is

    p = x + G * (goal - e*x - c) = (1 - G*e) * x + G * (goal - c)

With `G*e = 1` the price does not depend on x at all. The loop is open, so no delay in it can make it swing: the price
is a measurement of capacity. Otherwise x comes back through delays and averages whose gain never exceeds 1, so by the
small-gain theorem the loop is stable **for any delay** while `|1 - G*e| < 1`. That is a gain margin of 2, and the table
agrees: G = 2 is at the edge, where the quick encoder settles and the late one does not.

The argument needs the rate and the load in that formula to be of the same moment. So a source announces the target that
its encoder is *following*, which it finds from the frames' sizes, not the one that it last gave. The announcement rides
with the symbols to the relays, which average it so that it is as old as their load. RCP, where the design study began,
has to keep its gain under one over the loop delay, and an encoder's second of lag would have been part of that delay.

## What the load is
The formula took minutes. Deciding what to put into it took the rest. These are from a 100-peer cut of rate-swing.

| tried | what happened | now |
| --- | --- | --- |
| Relays weighted by how much each was used | A told shrink took the median target to 172 within 2 s, on its way to about 230: the weights still pointed at relays that load had already left. | All load over all capacity, which moving load leaves unchanged. |
| The open relays' whole utilisation, for those behind symmetric NATs | Everybody was held at 157 with the meeting 40% busy. Open relays are in demand for everything, at any rate. | Only the load that no other relay could take. |
| Each gateway on its own view | One source at 230 among others at 258. | A gateway goes by its region's median, within 10%. Fairness went from 0.92 to 0.985. |
| All bytes sent | An overload's repairs are counted, so the first price is too low, and then creeps up by a tenth: settled in 11.9 s. | Passing parity and repair are left out, and a target is slow to rise by a little: 1.7 s. |
| A target that jumps when the price is 14%, or 25%, above it | Some sources jumped and others did not, ten seconds after the change. | It is drawn smoothly to within 9%. |
| Relays' distance from the idle round trip | A gateway whose own last mile turned slow wrote off all its relays, and cut its sources to 340. | From the nearest relay as it is now. |

## How busy should relays be?
With the rate fixed and prices off, that same meeting played 99.96% of frames on time at 53% utilisation, 99.75% at 72%
and 94.4% at 85% (before the relay layer's later tuning). No single goal suits: one of 0.88 swung between 280 and 360
kbit/s with 92% on time, and one low enough for the worst receivers would cut meetings that are fine at full rate.

So there are two. Full rate is kept while it needs under 78% of a region's upload, or under 88% if the relays' queues fit
the worst receiver's slack. Past that, the goal drops to 62%, or up to 72% where the worst receiver has time to spare.
The hysteresis lives in the announced rates, not in any gateway, so a gateway that takes over agrees with the others at once.

Two of the worst troubles at this load were not about rates at all. Groups drawn for a walled receiver were filled with
others, on the busiest relays there are: the walled played 91.5% of their frames, and 99.3% once that stopped. And an untold
shrink made every strong peer look far away for half a second, so that a region's receivers all moved to one gateway and
stayed: 81% on time for good, and 99.9% once they waited 450 ms and stopped calling a peer dead that they could still hear.

## Results of the first version
`rate-swing.toml`, simulated. These runs were spread over an hour in which the relay layer kept changing, and the goal
after a cut was 0.63 for seed 1 and 0.65 for the rest. No cap was breached in any, and rates were back at 400 in both later windows.

| seed | exit | served | settles, s | lowest rate: told, untold | fairness | what failed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0 | 0.979 | 5.4 | 254, 230 | 0.98 | |
| 2 | 0 | 0.984 | 4.0 | 265, 231 | 0.96 | |
| 3 | 1 | 0.981 | 4.0 | 259, 230 | 0.96 | one receiver missed over 1% from 35 to 50 s |
| 4 | 1 | 0.979 | 5.7 | 263, 218 | 0.93 | the same, and one pair played 96.9% |
| 5 | 1 | 0.979 | 2.1 | 262, 226 | 0.96 | one pair behind a symmetric NAT played 97.3% |

That is why the goal is now 0.62. The next three runs all failed, and badly, for two new reasons. Receivers' bids for
parity outlived the overload that had set them off: up to 1.86 bytes were sent for each useful one, and rates fell to 188.
And one source's direct copies, which it sent only because it had room, held its own rate down after the meeting had
recovered. Bids are now void while a camera is cut, and such copies count for half. At the commit "rate: a held target
keeps within 9% of its price, and ignores a price that leaps for a moment", two seeds were run:

| seed | exit | served | settles, s | lowest rate: told, untold | fairness | what failed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0.983 | 6.2 | 248, 218 | 0.97 | the settling, and one receiver played 97.9% just after a grace |
| 2 | 0 | 0.990 | 4.5 | 259, 225 | 0.97 | |

So rate-swing sits on the edge of its goals, and does not pass on every seed.

Most of what is lost goes in the first second of the untold shrink, when half of all frames miss. The aim of settling
within 2 s is met for told changes in small meetings, and not at this size.

**Against the best fixed rate.** With `rate-swing-200.toml` short from the start and prices off, 240 and 260 kbit/s keep
promise 3, and 280 and 300 do not: pairs behind symmetric NATs fail first. Prices chose 259, which is 92 to 100% of the best.
But that run broke promise 3 all the same, for such pairs. It had the fault with bids that is told above,
as did the real-process run and the table below. None has been repeated since.

**Real processes.** `quick/rate-swing.toml` (80 peers, on a loaded host, lag 3.3 ms) broke no promise, served 0.990 and
settled in 2.9 s. Its lowest rate in the untold shrink was 199, against a goal of 210. `rate-swing-200.toml` needs a quiet
host of about 30 cores, and [was run that way later](real-runs.md).

| scenario | exit | what happens |
| --- | --- | --- |
| `short-downlinks` | 0 | The narrow shed 14 to 18 of 20 cameras. Every target stays at 400, and speech is 100% on time. |
| `no-room` | 0 | All cameras go to their floor and most are shed. Speech was 99.6% on time meanwhile. Rates return within 3 s. |
| `long-loop` | 1 | With round trips ten times the usual, it settles in 6.3 s at a fairness of 0.95. Those behind symmetric NATs break promise 3. |
| `cameras-together` | 1 | 99.9% on time at a fairness of 0.99 from the sixth second, but the first seconds break promise 3, and it settles in 9.5 s. |
| `narrow-crossing` | 1 | The eight hidden cameras get equal rates and the other twelve keep 400, but the one open peer stays full, mostly of parity, even at the floor: 68% on time. |
| `many-bottlenecks` | 1 | Three rates emerge (about 264, 175, and each weak source's own), but the same crossing fails in the same way, and weak sources are not steady. |

The last two show the limit of a price. It can only cut load that follows the rate, and a stand-in's parity and speech do not.
