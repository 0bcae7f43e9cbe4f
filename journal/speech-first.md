# Speech on hosts that stall

**The problem.** On 600 real processes with two thirds of the hosts slowed, 62% of speech played. Nobody knew whether it came late, or was thrown away.

## Where it went

A tracer logged each speech symbol at each node, with clocks that agreed. Two rigs:

- **Real:** 39 or 48 processes and 8 cameras on four cores of a shared AMD EPYC. Two thirds are held to two cores with `lab/steal.py 30`, and their lines stall for up to 40 ms ten times a second, which stands in for a host's tunnel.
  The judge excuses those stalls, so these figures are the tracer's, of all frames.
- **Simulated:** `slow/most-stall`.

| speech that was missed, %, at 08790707 | came by 145 ms, but in doubt | late | never came | clock margin, ms |
| --- | --- | --- | --- | --- |
| real, 48: a sound speaker and listener | 0.1 | 0.0 | 0.1 | 5 |
| the listener stalls | 0.7 | 0.6 | 0.1 | 5 |
| the speaker stalls | 2.5 | 0.5 | 0.4 | 17 |
| both | 8.0 | 3.0 | 1.5 | 18 |
| simulated, all pairs | 13.3 | 7.2 | 4.3 | 23 |

1. **Doubt is over half of it.** Offsets were right to 0.3 ms, but a speaker that stalls kept 6 to 15 ms of unevenness for good. That is a matter for the clocks, and nothing here changes it.
2. **Speech took the pictures' ways.** Half of it went through a relay, and one that stalls cost several times the misses.
3. **Nobody stood out.** A tail counted slow senders too, and was compared with the median, which stalled.
4. **Nobody shed.** The network's wait took the spread off as jitter, so it read 1 ms on hosts that missed 45% of their frames. Their stalls took long to drain, which is a matter of load.
5. **Speech was stuck on chains of three and four hops** for 10 s at a time. A late node had one move in 10 s, for all of its streams.

## Step by step

Simulated, seed 1, one run each.

| rule | speech | frames | lowest rate |
| --- | --- | --- | --- |
| 08790707 | 75.5% | 47% | 275 |
| The tail is of the least of several timings in a row, against the lower quartile. Sound nodes then read 0.03, and the others 0.47. With that: | | | |
| speech is first in line for direct copies | 83.9% | 54% | 275 |
| or instead, the tail counts in every role, and speech is handed over | 80.3% | 54% | 369 |
| both | 86.3% | 55% | 231 |
| and a quarter of a gateway's uplink for speech, and budgets that shrink, but no shedding for the network | 83.5% | 49% | 388 |
| and the network's wait is the mean of that same least | 96.6% | 86% | 100 |
| and speech has a budget of its own, and goes round stragglers | **98.3%** | 87% | 154 |

The last row also has a target of 5 ms, not 6, and a change to new links' clocks. The final code plays 98.5% of speech and 85% of frames, at 100 kbit/s. No pair is served at such rates, where 2 to 4% were.

Real, old and new. The machine had other work, and a cast's luck matters as much as the code.

| speech played | 08790707 | before speech's own budget | with it |
| --- | --- | --- | --- |
| 48 members, seeds 1 and 2 | 92.7, 95.7% | 94.2, 93.4% | |
| 39 members, seeds 2 and 3 | 97.7, 92.4% | 95.2, 98.6% | 99.0, 98.1% |
| 56 members and 24 cameras, with no stalls but far too few cores, seeds 1 and 2 | 98.4, 98.7% | 97.7% | 99.7, 98.2% |

So on real processes the first rules showed no gain until speech could move. With the fourth hop gone, one listener's frames came at 95 ms, not 135.

## The issue's scenarios

Simulated. The new runs also have wider datagrams, so the gain is not all from here. The last two rows are from before the last two changes below.

| | before, on other seeds | now: seeds 11, 12, 13 | goal |
| --- | --- | --- | --- |
| `steal`: all pairs; speech | 76, 78%; 98.4, 99.0% | 81, 84, 85%; 99.3, 99.5, 99.6% | 78%; 99% |
| `stalls`: all pairs | 74% | 81, 84, 90% | 88% |
| `busy`: all pairs; sound pairs | 37 to 51% | 53, 62, 67%; 61, 76, 80% | 85%; 99% |
| `busy-large`, seed 1 | 76% | 85% | no worse |
| `all-a-little-late`, seed 1 | 82.9% | 82.5% | no worse |

On `busy`, seed 2, before the wider datagrams, these rules were within the noise: 32 to 39%, against 37%. Far pairs there still play 97% where 98% is asked. On seed 13 of `steal` one camera's mean is 263 kbit/s, which was not traced.

| the tail from which pictures buy no spares and do not flee | `stalls`, % | `busy`, % |
| --- | --- | --- |
| 20 points | 77, 82, 84 | 44, 60, 66 |
| 5, on a build with other timings | 80, 83, 87 | 58, 63, 69 |
| **2** | 81, 84, 90 | 53, 62, 67 |

## On 600 real processes

`daily-call` on 48 virtual machines, one run each, at c76c97af. That was with 5 points above, and with tiles kept as below.

| hosts | speech | pairs served | sound pairs | slow viewers: served; played | parity, kB/s a node |
| --- | --- | --- | --- | --- | --- |
| as found, 08790707, with 16% of nodes lagging | 99.2% | 75% | 88% | 24%; 78% | 184 |
| as found, with 25% lagging | 99.4% | **56%** | **78%** | 10%; 91% | 257 |
| a quarter slowed | 97.3% | 34% | 66% | 5%; 78% | 287 |
| two thirds slowed, and some cut off, so that fewer nodes played | 95.0% | 3% | 6% | 0.5%; 57% | 269 |

**These show no gain in pairs, and may show a loss.** The hosts were later in the second run, so the first two do not settle it. The last row cannot be compared with the earlier 62%. The final code was not played at this size.

## Two other questions

**Why do sound pairs lose 30% with a quarter of the hosts slowed?** That is still open, since on neither rig do they. With a quarter of the simulated hosts stalling, 98.3% of sound pairs were served, and then 99.6%. With a fifth of 36 real nodes under `lab/steal.py 30`, they played 99.9% of their frames, old and new.
Part of it may be the label. The earlier run marked 24% of the nodes as lagging, though 25% were slowed and 8 to 15% lag by themselves. But the run above marked about a third, and its sound pairs still played only 97.4% of their frames. Unmarked hosts that are a little late, and slow relays, remain the suspects.

**Why is a slow viewer served so seldom?** Mostly not for shedding. Simulated viewers that shed next to nothing played 93% of their frames, and had 11% of their pairs served, since a pair needs 98%.

## Wrong guesses

- **That a machine which is short by itself should keep its tiles** until it waits 3 ms for a core, and not 0.5. On 600 real processes slow viewers then played more frames and had fewer pairs served, so it was taken back.
  It stays for the network's wait. Without it there, rates came back 1.5 s later after a shock, and `overload/shock-75` failed on 3 of 7 timings.
- **That a gateway should not hand over for stalls.** That was measured with a tail which counted slow senders.
- **That frames which are held for an earlier one are let go too late** on a host that stalls. The tracer and the judge agreed to 0.3 points, so little is lost there.
