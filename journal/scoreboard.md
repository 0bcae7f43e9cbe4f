# A table of figures in place of marks on wording

## The problem

`./dev test` took 22 minutes on 32 cores, and scenarios that were known to fail took 43% of its long tests' time.
Of the 113 marks, 64 were allowed to pass or fail, and 60 matched the report's wording with negative lookaheads, some down to the digit (`was 33[0-4]`).
[Any change of timing dealt them again](bug-lucky-runs.md). The cheapest way back to green was one more guard for the seed that had turned red,
and no mark noticed what that guard cost in moves, links or control bytes.

## The design

[The manual](../tests/scoreboard/README.md) says how it works. These were the choices.

**What stays in `./dev test`.** The marks did one thing that a table cannot: they failed a commit on a wrong or late frame in the harshest calls that we have.

| option | cost in core-seconds | |
| --- | --- | --- |
| Nothing | 0 | A fault that shows only under overload would pass. |
| The first seconds of each | not tried | The accidents come late in most of them. |
| Each whole, on its own seed, held to promises 1 and 2 | about 900 | **Chosen.** Those two promises do not depend on luck, so nothing is dealt again. |
| The three of 600 peers too | over 3,200 more | Their small copies and `call.daily-call` stay, and the scoreboard still fails on such a frame in them. |

A call that plays nothing keeps promises 1 and 2, so one floor stays: `on_time` 0.1 under the table's worst run. It replaces the marks' own floors, some of which were as tight as 0.997.

The seven shaken marks went, since each was an ordinary test or a listed scenario on another timing. So did five marks for checks on real nodes, which were skipped unless a variable was set: the known issues give their commands.
Five disabled C++ tests that pass or fail by luck share one rule now: anything but a breach of promise 1 or 2 is excused.
Comparing the lists of tests before and after caught one slip: `call.nasty/mostly-walled` passes on its own seed and was marked on another, and the first draft dropped both.

**The spread.** The first version took the range of three seeds, on the guess that a seed moves a figure more than a timing does. It does not.
With nodes that woke 10 µs later, 23 of 147 verdicts flipped, and 12 figures of 6 scenarios came out worse. In the other direction it was 6 figures of 5.
`limits/spread-crossing` served 99.9 to 100% of its pairs on all three seeds, and then 60% on two of them: it has two stable states, and three draws had shown one.

So the table has three timings of each seed, and a scenario that looks worse is played on all nine before it is judged. That is a fixed second stage, not a rerun: the first three runs still count.
On a timing that the table had not seen, +25 µs, three scenarios went to the second stage and none was judged worse. That is one trial, and it took 56 core-minutes against 41.

**The mean of all runs** is there because a spread wide enough for one scenario hides a few per cent paid everywhere, which is what a new guard usually costs.
Under the shakes of 10 and 25 µs no mean moved by more than its spread, but links opened came close: +15.9% against 16.1%. Counts near zero weigh too much in it.

## Planted faults

In `playout/sequencer.cpp`, against eight of the `frames.*` tests. None failed without a fault.

| fault | tests that failed |
| --- | --- |
| One bit flipped in every 200th frame | 8 |
| Missed frames are not reported | 8 |
| A frame is played after a later one | 6 |
| Frames may be held 30 ms too long; 60 ms | 6; 8 |
| Every third frame is dropped, and reported | 7; `limits/rationed` plays as little by itself on one seed |

A first try at a late frame moved only the last check of the deadline, by up to 60 ms, and no test failed. The judge counted no late frame either: it took frames that are held for too long to make one.

## Planted regressions

| regression | on ten small scenarios | elsewhere |
| --- | --- | --- |
| Member lists are compared four times as often | **worse:** control bytes +3.1% over all runs, against a spread of 2.5% | |
| No mixes (`--tune mixes=0`) | not seen | **worse** on `nasty/bursty-loss`: 91% of pairs served, not 100% |
| No repair (`--tune repair=0`) | not seen | **worse** on `nasty/bursty-loss`: 94% served |
| A stream may move once a second, not once in 12 | not seen: route changes +5% | not tried |
| A new link is counted as a gain, not a cost | not seen: links +0%, route changes +3% | not tried |

The ten were nearly all overloaded calls, where redundancy buys little, so `nasty/bursty-loss` joined the quick set.
The board is blunt about moves: on the quick set their mean has had to rise by as much as 40%, and on all 49 scenarios by 12%. That is how much the core's own routes differ from one timing to the next.
