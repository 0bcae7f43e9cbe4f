# Why `real-call` is worse on real processes

**The problem.** Before its failure `real-call` serves 87 to 97% of pairs in the simulator, and had served 11% on 48 real machines. We had blamed [the host's one loop](host-loop.md).

**The answer.** Machines that stall can account for most of that gap, and quieter ones served 43%. The rest is not explained. No rule was changed, since none of the three that were tried showed a gain.

## The machines

In that run the median machine lost a fifth of its time to its own host, and the worst 63% (`/proc/stat`). The busiest node took 0.83 of a core, in all its threads.

| from 22 to 36 s, % | pairs | large tiles | frames on time | speech |
| --- | --- | --- | --- | --- |
| real, seed 34, on those machines | 11 | 2 | 62 | 82 |
| real, seed 76, on quieter ones. The lab still lagged 28 ms. | 43 | 12 | 92.3 | 98.6 |
| `bench/cost/half-call.toml` simulated, seed 931 | 98 | 94 | 99.7 | 99.9 |
| the same, with every machine stalled a fifth of the time, for up to 40 ms | 25 | 5 | 92.6 | 98.3 |

The stalls are `[hosts.laggards]`. A frame between two guests passes four machines, and a pair may miss only 2%. So stalls alone take the simulator to where the quieter real run was, but not as low as the first.

Each host's counters were printed every second, in a quarter of the call with all 40 cameras.

| at an office, before the failure | simulated | with those stalls | real, on a machine at a load of 60 |
| --- | --- | --- | --- |
| a frame's age as it is passed on, ms | 41 | 50 to 57 | 44 to 68 |
| what a pod's guest costs, of one that is served directly | 0.5 | 0.9 to 1.0 | 0.8 to 1.1 |

**So under jitter a pod saves nothing:** nearly every copy needs spares. Yet it does no harm either: with those stalls and no pods, 29% of pairs were served, against 36%. `real-call` needs what pods save, since its offices mostly send at 70 to 80% of their lines before the failure.

Half of the call was also run on one quiet machine of 32 cores, three times with each of two builds. The lab lagged 0.2 to 1 s with 486 guests, so all six are void. `real-small` served 99.8% before its failure and 98.7% after, on 16 cores.

## The loop

One real office with 85 guests sent 200 Mbit/s on 0.45 to 0.5 of a core, and 0.2 more in its sending thread. In seed 76 the busiest node took 1.01 cores in all its threads, and the median 0.44.

| % of the loop's samples | |
| --- | --- |
| the kernel | 19 |
| the allocator, where no caller has over 0.35 | 9 |
| spreading over pods, with its allocations | 11 |
| packets out, and in | 16, 6 |
| checking guests' frames | 3 |

Spreading now keeps its lists on the stack, and fetches a relay's links together. Its own samples fell from 6.9 and 5.8% to 5.3 and 5.4%, in two runs each in turn. That is about 1% of the loop, and within the noise of its whole time. A simulated call gives the same figures to the last digit.

## A host that is short of processor

The quarter was simulated with `--cores 0.6 --stall-ms 1`. Its offices then find room for about 190 Mbit/s, shrink the large pictures that few watch, and keep 99.5% or more of speech.

But a host at its first rung of [strain](local-health.md) is also priced as if it were full. On seed 1 guests then moved to and fro: from 21 to 28 s one office had 9 to 15 who had just come, against 0 or 1 with no such price.

| % of pairs; of large tiles | all are short: seed 1 | seed 2 | two offices of `real-small` are slowed to 8%: seed 1 | seed 2 |
| --- | --- | --- | --- | --- |
| as it is | 68; 20 | 86; 65 | 79; 27 | 79; 70 |
| strain has no price | 81; 58 | 83; 76 | 76; 66 | 82; 68 |
| only once cameras are being slowed | 66; 50 | | 86; 67 | |
| that for the seated, and as it is for newcomers | 67; 15 | 82; 75 | 76; 25 | 89; 71 |

With no price, large tiles are better in three of four, and pairs the same. That is the one to try next, on more seeds and on real machines. It was not taken on four runs, since a host whose core others take has no other way to turn guests away.

## What else was seen, and not mended

- **A slow host takes its own queue for its guests' downlinks.** The office at 8% had limited all five of its guests. Real offices had limited up to 4 of about 60, while the lab lagged. Pods already subtract the queue that most lines share, and `Downlink` does not.
- **Narrow hosts attract guests by their pods.** In the plain quarter, a line of 56 Mbit/s held 32 guests, half of them new, while offices were under half full. Over the whole run it served 83% of pairs, and 99% with no pods. That quarter has four times the cameras for each office, whose bookings make offices dear. The whole call showed this only for a moment.
