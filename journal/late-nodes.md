# When the processor runs short

**Problem.** `thousand.toml` on 96 cores played 39% of its frames on time at full rate. The overlay answered to a full uplink, but a node that
waited for a core still offered all of its upload. Its lateness bought parity and repair, which took more processor still.

**Where it stands.** A host that is about 90% busy now holds its call. One that is a fifth short of processor lowers its rates and plays 92 to 97% of frames,
which is [no longer a cliff](#a-machine-that-is-full), and still breaks promise 3.

## Teaching the simulator
`--cores X` gives each daemon that share of a core, and charges it 25 µs for a turn, 5 for a datagram read and 9 for one sent. Those were set by hand from
earlier real runs. They make a node of `call-200.toml` take 0.049 of a core, where real ones on the same kind of host took 0.046 to 0.052. Equal shares are what a
fair scheduler gives on a full machine, so the strong relays starve first. It does not charge for coding or signatures, and it never doubles a batch.

## Offer less
A node can see its own lateness, since the kernel stamps each datagram. `CpuGauge` turns that into a ceiling on the capacity that the node offers.
Relay weights, crowded gateways, the parity budget and prices all go by offers already, so nothing else had to learn about processors.

100 peers in Miami and London, 40 cameras, `--wake-ms 2 --stall-ms 0.5`, one seed. On time, and the cameras' rate in kbit/s:

| | 0.1 core each | 0.07 | 0.05 |
| --- | --- | --- | --- |
| no gauge | 95.8%, 400 | 48.7%, 400 | 26.9%, 400 |
| a ceiling once datagrams wait 5 ms | 99.72%, 376 | 99.83%, 238 | 84.2%, 104 |
| ... and no parity under any ceiling | 99.38%, 398 | 99.57%, 248 | 96.6%, 139 |
| ... no parity only past 7 ms (kept; parcels were packed too) | 99.74%, 400 | 99.83%, 250 | 99.30%, 169 |
| a later overlay and a 36 s call, ceiling in steps | 99.94%, 400 | 99.36%, 390 | 99.59%, 233 |
| the same, with the ceiling from 9 ms (**as it now is**) | 99.92%, 400 | 93.9%, 400 | 96.2%, 281 |

- I expected parity to be pure harm here. It pays until a node is far behind.
- Lower rates save little. At a quarter of the rate a node still sends 2,100 to 2,400 datagrams a second against 2,800, since every frame is at least one, and small spares look cheap.
- A ceiling that rose by 5% an update, not 1.5%, made the rates swing every 4 s, and 95.1% were on time.
- The first ceiling jumped to what the node was then sending. Set in the rush of joining, that is next to nothing, and would take half a minute to climb back.
- The threshold went from 5 to 9 ms because real hosts that could just keep up had their rates cut. That was right for them, and it costs the starved, as the last row shows.

## Wake less
Waking is a fifth of a node's work. On a 32-vCPU EPYC VM with 250 peers, `--batch-ms 4` took the machine from 28-29 busy cores to 23-25, for 2 to 4 ms of median delay (in the two pairs of runs that did not collapse).
So a daemon now doubles its own batch while it oversleeps (`daemon/batch.h`). My first threshold, 1.5 ms, was far too high: Linux wakes a light process promptly
until the machine is quite full. Nodes overslept by 0.12 ms at 65% busy, and 0.23 at 85%.

Real processes, `call-200.toml` with so many peers, scored from 15 s for 7 to 10 s. Each cell is three runs: per cent on time, then the range of the rate.
Each pair of rows took turns on one VM. The VMs differed in speed by a fifth, so compare only within such a pair.

| | 200 peers | 250 | 300 |
| --- | --- | --- | --- |
| no gauge | | | 22, 24, 23; 372-391 |
| ceiling from 5 ms | | | 56, 57, 55; 100 |
| | | | |
| guardians added, one batch | 76, 94, 75; 294-392 | 68, 92, 77; 100-135 | 32, 44, 49; 100 |
| doubled past 1.5 ms | 91, 82, 79; 308-338 | 98, 94, 90; 146-167 | 70, 62, 76; 100 |
| | | | |
| ceiling from 9 ms, guards yield | 87, 62, 96; 290-400 | 95, 87, 83; 200-288 | 34, 39, 50; 109-153 |
| **doubled past 0.5 ms, mimalloc** | **99.88, 99.98, 99.99; 400** | 56, 86, 65; 270-353 | 47, 55, 48; 115-188 |
| | | | |
| **the same, a little later** | **99.96, 99.98, 99.97; 400** | 69, 64, 57; 343-400 | |
| ceiling from 6 ms (not kept) | 98.9, 99.96, 99.97; 400 | 65, 87, 72; 316-366 | |

At 200 peers that costs about 3 ms of median delay, and 12 to 21% of bytes are useless, because late frames still buy parity.

**Not solved.** At 250 the earlier doubling made things worse: rates stay up, and frames fall first. I think that each node now waits less than the gauge's
threshold, while a frame meets five such waits. A lower threshold did not clearly help. The gauge should probably count a frame's whole wait, or the time spent
queueing for a core. `thousand.toml` was not run again on real hosts for this entry.

## A machine that is full

Where fifty nodes share a shortage, none waits the gauge's 9 ms: with 60 peers on three cores they waited 3 to 6. So the daemon now tells the node when it is late for its beat
even with a doubled batch (`Batch::overrun`), and the gauge takes that for a long wait. Parity then stays off for up to 10 s, since it came straight back and filled the machine again.

| per cent on time; rate | old, a6c6be9 | new |
| --- | --- | --- |
| 60 peers on three cores of a busy Xeon, six runs and two | 75-88; 220-315; none valid | 96.4, 97.4; 154-159 |
| 60 peers on four, at the edge | 91.3, 99.3, 99.8, 99.9; 400 | 93.8, 96.0, 98.6, 99.9; 266-400 |
| 240 peers on the 32-vCPU EPYC | 71.5, 72.5, 96.6; 329-400 | 92.1, 95.3, 97.3; 247-400 |

So it helps well past the edge, and not at it. With the threshold at half a batch and not 0.3, on the same VM as that last cell, 240 peers played 68, 75 and 77%.
Other runs with half a batch played 77 to 93%, and 300 peers 72 to 84%. 300 were not run with 0.3.

**My first version made things worse at 600.** I had tried it on 60 and 300 peers only. It let every ceiling fall to 5 Mbit/s, where a gateway reads as swamped and sends its viewers to another that is no better off.
It also announced the ceiling as the node's strength, which the whole meeting must check a signature for, and which moves its choice of gateways. That is part of [the storm](false-verdicts.md).
The ceiling now stops at a third of the uplink, and is not announced.

These gained nothing that showed through the noise, in two to five runs each: batches three and four times as long; longer time slices; giving up parity at a shorter wait;
switching the uplink's gauge off, in case it took stalls for queues; and a higher priority for the strong nodes.

## A load that comes back

At 600 peers, hosts that could not carry full rate [swung every 25 s](real-runs.md). 62 real processes on five cores do the same. At cut rates nobody is late, so every ceiling lifts, and nothing warns of the edge.
Lifting more slowly only lengthens the period. So a node remembers the load at which it became late *again*, and stays a fifth under it. The first spell cannot count, since the rush of joining looks the same.

| pairs of runs, side by side | before: on time; rises taken back | after |
| --- | --- | --- |
| 70 peers, 80 s, a hold of 60 s | 93.4%; one | 98.0%; one |
| 62 peers, 130 s, a hold of 60 s | 96.4%; six | 98.4%; two |
| 62 peers, 100 s, **a hold of 300 s** | 96.4%; five | 98.5%; one, then 139 kbit/s from 30 s to the end |

That one rise still breaks promise 4, and the mean rate is lower, 135 against 176 kbit/s. It was not run at 600.

## A late node could break its cap

One overloaded real run had [a breach that was not traced](real-runs.md). The pacer leaves 2% of the cap, and one datagram, for a burst. But a node that loses its core between stamping a burst and sending it
puts that burst and the next into one second, and each may end with a datagram too many. A model of such a host offered 1.4% over a cap of 500 kbit/s, and 0.3% over 2,200.
It needs datagrams of mixed sizes and a host that is punctual afterwards: my first two models, and the simulator with `--hiccup-ms`, found nothing.

Leaving room for a second datagram would cost the slowest uplinks a fifth of what they have. So the host reports how late its sending ended, and the pacer charges what is over 9 ms.
The model is now a test. Whether this was the breach in that run was not shown.
