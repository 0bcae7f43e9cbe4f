# Meetings that nobody tuned for

The agreed scenarios share one mix of peers and two maps. A design tuned on them could fail on any other, so it was also played on the files in
`scenarios/nasty`, and on about 45 variations of one 72-peer call, each differing in a single way. The variations had 18 cameras, four regions and about
3.5 times the upload needed; unvaried, that call plays 99.99% on time. All figures are simulated, on seed 1, at "bench: the ablations" or shortly before.

Changing one thing at a time was what paid. The misses per second of `--detail` then point at a moment, and there is only one thing that happened in it.
That is how the fixes in [detours.md](detours.md) and [crowded-gateways.md](crowded-gateways.md) were found. None of them showed in the daily call.

## What made no difference

At least 99.95% on time, with every promise kept: 5, 15 or 60 frames a second; 40 cameras at 120 kbit/s; 66 cameras with everyone swapping one every 3 s;
all cameras in one region; everyone talking; clocks 500 ppm and eleven days out; 10% of datagrams doubled and 2% corrupted; 8 ms buffers; downlinks twice what is
watched; a flood of 20,000 datagrams a second; a whole region, or a third of the sources, crashing or pausing; the four busiest relays leaving.

## What still falls short

Each of these breaks promise 3.

| meeting | on time | pairs served | why, as far as was found |
| --- | --- | --- | --- |
| every last mile 12-20 ms | 86.7% | 27% | A gateway and a relay each add two last miles. Floors count none, so the pairs are eligible all the same. |
| every downlink only 1.56 times what is watched | 88.2% | 0% | Relays receive more than they watch. Queues bring on parity, which lengthens them, and rates are cut. |
| strong peers all on 20-25 ms last miles | 97.4% | 55% | The nearer home lines are chosen, and run at 75% while the strong peers idle. |
| a deadline of 70 ms | 98.4% | 67% | no time for repair |
| four people with 3 Mbit/s each | 97-99% | 58-83% | A large frame takes most of the deadline to leave. |
| a region with only 1-2 Mbit/s uplinks | 99.71% | 97.7% | not looked into |
| four cameras at 2 Mbit/s | 99.70% | 97.5% | not looked into |
| 15 ms of jitter | 99.73% | 99.5% | not looked into |
| a deadline of 100 ms | 99.79% | 99.5% | not looked into |

The meeting with tight downlinks also broke promise 2, on five seeds of six, with frames up to 21 ms **late**. With a queue standing at both ends, a link's delay
has risen alike both ways, and is taken for a longer path ([time.md](time.md)). Two things then went wrong. Such a link vouched that its last mile was empty, which
misled every newer link. And when one of the queues drained in steps each as small as jitter, the offset followed it, by 15 ms, while claiming 2. With these and
"mesh: only links that are sure of their base vouch for an empty last mile", 20 seeds of 20 s played **one** frame late, by 0.06 ms. [A sharper test](time.md#a-sharper-test-than-late-frames) later found what was left.

`tests/calls/unmet.txt` lists the kept scenarios that do not pass. Small regions are harder than large ones. With three times the peers, and twice the cameras and upload,
`nasty/moves` and `nasty/half-leave` passed when their small versions did not, and `nasty/no-clusters` served 99% of pairs instead of 82%. A region of 20 has two
to five strong peers, so losing or overloading one is a large share of it. The small versions were kept as they are, since that is a meeting that somebody will hold.

Some that do pass have little to spare. A pair in them has 355 frames, so an eighth miss at any one of 1,300 pairs breaks promise 3, and `nasty/few-open`,
`nasty/one-town` and `nasty/worldwide-patient` have each failed at one commit and passed at the next. In the last of these, repair over a 200 ms trunk only just
fitted, so the trunk got no parity. Leaving the gateway's receivers time to spare fixed that on seeds 1 to 3. In the other two the pairs were phones, and nothing was changed.

## Small meetings of equals

A source serves a small meeting itself if that takes under a quarter of its upload. Otherwise viewers went through gateways, even when those were no stronger than the
source. Allowing 60% where nobody is twice as strong gave, on seeds 2 and 3:

| everyone with a camera | pairs served, before | after | upload per useful byte, before | after |
| --- | --- | --- | --- | --- |
| 12 people, 12 Mbit/s | 100%, 99% | 100%, 100% | 1.39 | 1.24 |
| 8 people, 8 Mbit/s | 89%, 91% | 100%, 100% | 1.63 | 1.24-1.32 |
| 5 people, 5 Mbit/s | 100%, 95% | 100%, 100% | 1.64-1.70 | 1.36-1.39 |
| 4 people, 3 Mbit/s | 83%, 58% | 50%, 25% | 1.80-1.95 | 1.51 |

So it applies from five people up.
