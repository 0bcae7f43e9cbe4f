# A line that no probe could test was charged too little

All figures are simulated.

**The problem.** `chaos --lines --seed 520509` has downloads that keep a still queue of 130 ms on lines of 300 Mbit/s, under 20 ms of jitter. One viewer's frames could have been 19 ms late.
[Crowded probes](crowded-probes.md#the-clear-way-second-try) had found two holes there, and both had one root: the viewer's first round trip came just before the queue, and its lowest round trip ever, 88 ms, stood for the longest queue that there could be. Every later one took 216 ms.

## The charge

Until a probe is conclusive, half of the round trip to the nearest peer comes off the deadline. That now goes by the round trips since the probe, less their jitter.

With other changes' timing the same seed then showed a third hole, of 60 ms. When a second download made the links stop watching the line, this charge gave way at once to the larger one for an unwatched line.
But that reaches a stream's clock only at the next tick, so for up to 20 ms a frame paid neither. An untested line that has once been watched now pays both.

All this has a cost. A node that is probed behind its own upload is charged for that queue on its downlink too, until a probe tells. In `--lines` 610170 that was 341 ms, and no frame could be played meanwhile.

## The tally

A probe that is too noisy is repeated, and the mean of its rises is looked at after each repeat. A queue thus gets many chances. The rule against that was a repeat for each 16 ms of the lowest round trip: six here, where twelve were meant.

We logged 2,400 probes behind such queues, in 24 meetings like that seed, and drew tallies of up to 40 repeats from them. Behind the queue a rise deviates by 1.1 ms, and on a calm idle line by 0.55, since the call's own traffic moves a standing queue.

| a pass also needs | queues that pass, of 10,000: loads up to 3 Mbit/s; up to 2 | median repeats on an idle line: busy; calm |
| --- | --- | --- |
| 6 repeats | 6; 27 | 6; 6 |
| 11 repeats | 0; 17 | 11; 11 |
| a mean that is 5 standard errors under such a queue's, with a deviation of at least a third of the tolerance | 0; 1 | 5; 4 |
| 4, and half of the tolerance | 0; 0 | 7; 4 |
| **5, and half of the tolerance** | 0; 0 | 10; 7 |

A count cannot serve both a light load and a heavy one. We first took the fourth row, but with rises drawn from a bell curve 2 queues of 5,000 passed it (`ALoadTally.LetsNoLongQueuePassByLuck`). The last figures rest on only 40 probes with the lightest loads.
The number of errors falls in proportion where the present round trip leaves room for less than 130 ms.

**A wrong guess.** Five of 168 viewers in those meetings passed, and we took that for a systematic fault. A shrunken line had knocked their downloads back, and they had no queue.

## A failure undoes a pass

In `--lines` 650008 a frame could have been 12 ms late, though none was. A viewer behind a download, with a buffer of 50 ms, passed two telling probes in its third second. At least five later probes failed, but a failure did not take an earlier pass back.
A link had been shown idle by that pass. In the 17th second it met its floor again, with 40 ms still queued, and the charge ended.

Now a probe that fails while no link watches the line undoes the pass, and the charge stays until another one passes. A probe that the call's own traffic crowded out does not count, nor does a repeat for the tally.

| rule | margin in 650008 | of 60 `--late-queues` from 710000: changed; could be late; froze over 3 s |
| --- | --- | --- |
| before | -11.6 ms | -; 0; 16 |
| a failure only stops the links' vote | -11.6 ms | not played |
| **it also stops links that were already shown idle** | 10.3 ms | 3; 0; 16 |
| the same, but only on a line that was never watched | 10.3 ms | 1; 0; 16 |

The second row was a wrong guess: no vote had ended the charge. The last would leave the hole open for a line that was idle once.
Of 48 `--lines` meetings from 700000, 0 changed. Before and after, none could be late and 3 froze a pair. Seed 520509 gives the same figures as before.
The cost is that the viewer in 650008 stays charged behind its download, and is no longer served. A lucky pass whose links watch the line before any probe has failed is still not taken back.

## What no design can do

Under jitter any finite number of timings can come out as an idle line's would, so the chance is small and never nothing. And a queue rises by the load over the line's rate, so on a line that is fast enough it passes any test that an idle line passes.
Only a charge that never ends covers both: that is `--prove-deadline`, at [its price](standing-queues.md#what-timings-cannot-do).
