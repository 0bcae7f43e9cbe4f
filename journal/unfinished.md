# Designs that are built, and not in use

None is left. The flag on a roll's row (c277cc2f), which keeps three more locks from letting in somebody who waits as `heard_late`, is back in use.

The downlink's budget is [now in use](downlink-budget.md), and [another design](frame-rate.md) replaced e0706c07. This is why the budget was first left out.

## The downlink's budget

It keeps promise 3 in the simulated `parity-fills-downlink`, and plays 99.4% of the voice in `field-line`. With real nodes one viewer of 18 still played only 92.7%.

Merged with the governor, it failed `lines/faults` and `quick/rate-swing`. Both were traced and mended: see [the cut that heals](bug-cut-as-a-cut-heals.md) and [the governor](governor.md).
Then `cameras-together` failed, with one phone at 97.8%, and so did `Rates.AnApplicationThatIgnoresItsTargetInAShortage...`, with a lowest rate of 158 kbit/s where 182 was asked.
Of 24 combinations of small changes, three passed the five tests that were tried. That would have been a choice by luck, so none was taken. Without the budget all five passed at once.
One lead: that test of rates passed in 6 of the 8 combinations in which misses still count while all are late, and in 1 of the other 16.

## A floor that was lowered

`frames.limits/crowded-shaped-downlinks` asks for the worst of the scoreboard's nine runs, less a tenth. With the governor its own seed played 84.5%, against a floor of 85.6%. The rows were written afresh, and the floor is now 74.5%.
Nine runs had understated the spread: 5079439 plays 79.7 to 98.2% on that seed under six timings. On 24 fresh seeds it played 96.3% on average and 90.1% at worst, and the present code 96.5% and 91.6%. With the downlink's budget, six timings gave 92.0 to 98.2%.

A second reader found no regression, but found that less strict than 5079439, whose mark asked for 90% on time, a worst pair of 60% and no breach of promise 4. The move to the scoreboard had dropped those.
The present code misses both floors on the scenario's own seed, with 84.5% and 46.1%. `call.floors/crowded-shaped-downlinks` now asks for all three on each of twenty seeds.
