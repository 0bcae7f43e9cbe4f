# Why sound pairs lose frames on real hosts

**The problem.** On 600 real processes, 5 to 35% of the pairs whose two ends are both on hosts that keep time went unserved. No report said why.

## Method

[A tracer](patches/miss-tracer.patch) makes each node print every video frame that it missed, every frame that it passed on as a gateway, and one in 64 of the rest: its age, the clock's doubt, the
relay and upstream, and whether it was asked for. Twice a second it prints its health. The patch applies to b0bc1c82, and has the scripts that join those lines.
`daily-call` was played four times, on 48 shared virtual machines that lose part of their cores to their hypervisor.

Those hosts change by the minute, so old against new says little. **The rules were therefore drawn within one run,** by bits of each node's random run tag, and viewers were compared only with others on their own host.
That resolves a change of 5% in misses. It shows what a rule gains its own viewer, and not what it costs the others.

## What the trace showed

Each unserved sound pair is counted once, under the first cause that fits most of its misses.

| seed, and hosts | 52, poor | 53, quiet | 55, two broken | 56, a third slowed by 25% |
| --- | --- | --- | --- | --- |
| sound pairs served | 67% | 95% | 62% | 65% |
| the viewer shed the tile | **28%** | 0 | 0 | 0 |
| a doubt of 8 ms or more in the clock | **39%** | **35%** | 8% | 13% |
| a gateway on a host that lags | 4% | 0 | 1% | 3% |
| a chain of two or more gateways | 3% | **20%** | 12% | 5% |
| a floor over 55 ms | 5% | **25%** | 22% | 14% |
| none of these | 13% | 4% | **48%** | **58%** |
| the trace has under half of its misses | 7% | 16% | 8% | 5% |

The last three runs had the trial rules on at some nodes, and at least the last has [better probes](probes-between-stalls.md).

1. **Misses come in episodes.** On quiet hosts, spans of 10 s missed 107, 24, 73, 14 and 3 frames in 10,000. On the poor ones they missed 336, 120, 52, 42 and 15.
2. **"Sound" is a lenient label.** A host may be late for 7 of 45 s, and most of those that were slowed on purpose kept it. We take their pairs to be most of "none of these".
3. **Slow relays hardly matter:** 3 misses of 125 on seed 52, though 8% of frames passed one.
4. **Doubt** was 3 ms for a typical frame and 11 for a missed one, and 37% of missed frames were whole by 145 ms. Four sound cameras of 28 carried 10 to 16 ms for most of the call. That is [a matter of load probes](probes-between-stalls.md).
5. **Tiles went for little.** A host that stalled waited 0.5 to 1.5 ms for a core, shed up to 94% of its tiles, often waited no less for it, and took 8 s to get them all back.
6. **Half a second at a source cost its viewers ten.** A camera in London stalled, its offer fell, and its gateways left for each other's branches: Denver behind Houston behind New Orleans, at 129 ms in place of 74.
   Two of our own rules did that. For a source that stalls, all paths counted as equally old, so price alone decided. And its viewers then took no trunk, and stayed 8 s.

## Rules drawn within a run

The change in a sound viewer's misses, in %, with a standard error of 2 to 3.

| rule | seed 53 | 55 | 56 | |
| --- | --- | --- | --- | --- |
| Ask past the planned last moment while the idle round trip would do, and plan by at most 8 ms of queue | −3.7 | −2.3 | −3.6 | the first half was kept |
| A miss buys spares unless its symbol came late, whatever the node's stalls, strain or queue | **−6.7** | **−8.0** | **−7.3** | not kept |
| No waiting before a request while all streams are behind, or the downlink is busy | −4.3 | −5.0 | +0.3 | not kept |
| A node whose tail stands out takes the others for prompt | −0.6 | +1.0 | +0.1 | not kept |
| No longer wait after a false verdict | | | −1.6 | not kept |

**The two that gain most take away brakes.** With half of the nodes on each rule, and half of the gateways on no surcharge, simulated `slow/busy` served 7 and 0.5% of pairs, where it serves about half.
In `slow/stalls` the second gave slow viewers 19 points when drawn. Given to all, it took 2 to 3 from the sound, and the total stayed.

## The brakes, taken off for all

Uplinks are only 55 to 60% full on real hosts, so we guessed that the simulator overrates the brakes. [A patch](patches/no-brakes.patch) to f408de69 takes them off by the bits of `TRIAL`.
Bit 1 lets every miss buy spares, whatever the node's stalls and strain. Bit 4 ends the surcharge, and the excuse of a shared queue. Bit 2 never sheds a tile. All were played in turn on the same 48 hosts, in a different order for each seed.

| hosts, seed | program | nodes on hosts that lag, about % | pairs served, % | sound pairs, % | speech, % | upload per useful byte |
| --- | --- | --- | --- | --- | --- | --- |
| as found, 71 | b0bc1c82 | 14 | 76.6 | 95.5 | 99.58 | 1.39 |
| | f408de69 | 11 | 78.3 | 92.6 | 99.63 | 1.38 |
| | bit 1 | 16 | 78.5 | 92.0 | 99.63 | 1.40 |
| | bits 1 and 4 | 12 | 81.9 | 95.7 | 99.69 | 1.45 |
| | all three | 20 | 72.2 | 95.6 | 99.05 | 1.51 |
| as found, 72 | b0bc1c82 | 3 | 97.8 | 99.7 | 99.95 | 1.30 |
| | f408de69 | 7 | 91.5 | 96.4 | 99.93 | 1.31 |
| | bit 1 | 1 | 97.8 | 99.7 | 99.92 | 1.31 |
| | bits 1 and 4 | 7 | 95.3 | 98.6 | 99.80 | 1.36 |
| as found, 73 | b0bc1c82 | 4 | 97.7 | 98.1 | 99.95 | 1.34 |
| | f408de69 | 4 | 99.2 | 99.7 | 99.97 | 1.33 |
| | bit 1 | 1 | 95.2 | 96.9 | 99.91 | 1.35 |
| a third slowed by 30%, 74 | f408de69 | 24 | 47.7 | 67.0 | 98.44 | 1.48 |
| | bits 1 and 4 | 15 | 49.2 | 62.5 | 97.68 | 1.57 |
| the same, 75 | f408de69 | 23 | 61.2 | 75.8 | 99.11 | 1.44 |
| | bits 1 and 4 | 17 | 53.9 | 66.5 | 98.65 | 1.55 |

The share that lags is reckoned from the share of pairs that are sound. No run played a wrong or late frame.

**The brakes stay.** Without them a quiet call may gain three points, on two runs, for 4 to 5% more upload. With a third of the hosts slowed, slow viewers played 79 and 82% of their frames in place of 88 and 91%, and half as much speech again was lost.
So a rule that gains 7% for the viewer that draws it gains nothing when all have it. Never shedding a tile cost speech, in its one run.

**b0bc1c82 and f408de69 cannot be told apart:** 90.7 and 89.7% of pairs on average, and each wins a seed or two. The earlier pair's 89 → 81% did not repeat, and no gain shows either.

## What was changed

| change | evidence |
| --- | --- |
| A request that a stall held up goes while the idle round trip and the usual queue would do. | the first row above |
| Paths from a stalling source differ by their quoted ages again. | `stalls`, seeds 32 and 33: 222 and 442 misses in 10,000 for slow cameras became 177 and 364, together with the first row's rule |
| A gateway of over eight that is fed from another region may always take a trunk. | the trace, and a unit test. In the simulator it is within the noise. |
| The detector of overflows is gone, with the forgetting of links' losses. | no change that showed on `shock-75`, `start-75`, `shock-90`, `parity-fills-downlink`, and two `download-` scenarios on four seeds |

**None of these was played at full size as it was landed.** Simulated, on seeds that nothing was tuned to, where the second figure also has the first mend of the probes, and the rule for tiles that was taken back:

| pairs served, % | seed 51 | 52 | 53 | goal |
| --- | --- | --- | --- | --- |
| `stalls` | 79.7 → 82.7 | 73.2 → 69.7 | 78.5 → 80.5 | 88 |
| `busy` | 43.9 → 47.8 | 50.7 → 49.7 | | 85 |

Any change of timing moves these by three points, so this is no gain.

## What stands in the way

**`stalls` is short of upload, and of time.** Its sound uplinks run at a load of 0.8, so whatever one pair gets, another loses. On seeds 32 and 33, where it served 79 and 83%, each on top of earlier forms of the first two changes:

| design | pairs served, % |
| --- | --- |
| spares for frames that were really lost | 82, 82 |
| stalling relays only for viewers with 70 ms to spare, and then seven times as often | 83, 79 |
| a straggler's path three times as dear | 80, 83 |
| dearer spares | 80, 83 |
| fewer direct copies | 82, 84 |

A far frame arrives with about 40 ms to spare. By the scenario's own distribution, stalls and their draining then cost 1.9 and 3.3% of frames on two of the three slow hosts, where a pair may lose 2%.
So we estimate that even perfect repair would serve about 91% at today's ages. The goal needs younger frames.

**`busy` is short of datagrams.** Its sound hosts pass 73 to 90% of what they can. A third of the sound pairs' misses on seed 31 were never asked for, over half of those for lack of time, and pressure keeps their spares away.
With no surcharge it served 63% and not 58, but with quicker requests as well it fell to 20%. Mixes at six times their worth gave 54%.

**The parts that judge health have 5,712 lines, and the goal is 5,446.** Each was turned off in turn.

| without | result |
| --- | --- |
| the watchdog's slow gateways | `download-slow-relay` froze for 1.3, 3.5, 2.5 and 1.0 s, not 1.3, 0.8, 1.5 and 1.3 |
| the queue on two links in three, beside that on seven in eight | it served 47 to 69% of pairs, not 65 to 77 |
| pressure | as for `busy` above |
| the longer wait after a false verdict | no change, on real hosts or with `--hiccup-ms 150`. It is 30 lines, and stays only because it was not tried on a machine that is full, which is what it is for. |

## Wrong guesses

- **That a machine which is late by itself should keep its tiles** until it waits 3 ms for a core, and not 0.5. The trace speaks for it, and it was landed and taken back, [for the second time](speech-first.md#wrong-guesses).
  Simulated `steal` then played 98.6 and 98.9% of speech against 99.0 on seed 41, and 92.6 against 94.3 on seed 42, where b0bc1c82 plays 92.7. So that may be noise, but all of it points one way. With tiles that also came back at once it played 98.0 against 99.5.
  It was drawn by host in three real runs, but next to no working host shed in those, so its gain is unknown. **The rule to try next** is to shed tiles only while speech itself is being missed.
- **That asking sooner would help.** At two deviations there were 40% more requests, and slow viewers missed half as much again.
- **That slow relays should be used less still.** At a thousandth, `stalls` served 77%, not 81.
