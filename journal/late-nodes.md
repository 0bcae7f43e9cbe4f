# When the processor runs short

**Problem.** `thousand.toml` on 96 cores played 39% of its frames on time at full rate. The overlay answered to a full uplink, but a node that
waited for a core still offered all of its upload. Its lateness bought parity and repair, which took more processor still.

**Where it stands.** A host that is about 90% busy now holds its call. One that is a quarter short of processor is better off than it was, and still bad.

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
