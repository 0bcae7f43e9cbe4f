# Fat flows

**The problem.** In the daily call a node sends 3,140 datagrams a second, where its bytes would fit in 1,800, and on real machines a node's cost is its datagrams.
[Every symbol takes a tree of its own](spreading.md), so few go the same way, and a loss shows only by a timer. The brief's own design has neither fault on paper:
few, steady flows whose full datagrams mix several sources under a sliding-window code.

**The answer.** It is built (`src/flow`, `--design flows`), and **it is not the default.** It sends 11% fewer datagrams, for 3 ms, 5% more upload and a slower recovery.
The goal was 30% fewer with less delay.

## The arithmetic

A region has 50 members: 12 strong ones (75 Mbit/s, 2 ms of last mile), 33 on cable (25 Mbit/s, 6 ms) and 5 weak ones. Each takes 17 Mbit/s in 1,400 frames a second.
A hop through a strong member adds 8 ms, and one through cable 16.

**How full.** A datagram that does not wait leaves half empty whenever its flow runs dry. With frames arriving at random and turns of 2.5 ms, a viewer is sent:

| flows in | a flow's frames a second | datagrams, with no wait | if the last one waits a turn | if it waits 10 ms |
| --- | --- | --- | --- | --- |
| 1 | 1,400 | 1,960 | 1,780 | 1,770 |
| 4 | 350 | 2,230 | 1,970 | 1,790 |
| 12, as today's gateways would send | 115 | 2,380 | 2,220 | 2,000 |

Control, the trunks' spares and one repair for each loss add 350. So 2,200 needs a single flow, or four that wait 5 ms.

**How many flows out.** One flow is 17 Mbit/s. A strong member can send three and a cable member one, and whoever sends one must first get all forty streams from their gateways, by thin flows.
The strong members' upload covers 36 viewers in all, so 14 cable members must feed the rest. With the strong and the weak ones, 31 of 50 are then fed thinly, unless the tree grows a third level, at 24 ms.
With four flows, a gateway has ten streams and upload for 12 copies. Three viewers in four are then relayed, against 41% today.

**What window.** A gap shows after the next datagram and the link's reordering: 4 ms in a flow of 500 a second, and 9 in one of 140. Asking then takes a round trip of 26 ms.
A combination must come sooner than that to be of use. One in 12 ms costs 17% of the fatter flow and 60% of the thinner. Upload of 1.20 leaves 3.5% for all repair, so most losses must be asked for.

So on paper the design gave about 2,400 datagrams for 2 to 4 ms. We built it as a mixture, which keeps the gateways and the trunks, since nothing in it would have changed those.

## What was built

- **Lineup.** A gateway's flow holds the streams that most of its viewers have in common, and goes to those who want 88% of it. Everybody else, and every frame of over four symbols,
  is served symbol by symbol as before. That is how viewers who watch different tiles are served: no better and no worse.
- **Bundles.** Symbols are packed end to end, and cut where a datagram is full. The last waits up to 8 ms if its frame has the time.
- **Tree.** A viewer is a child of the gateway or of one relay. A few move ten times a second, by a cost of delay and load, and a settled tree stays as it is.
- **Repair.** Each link mends itself. A child asks its parent for a gap, and a parent adds a combination of its last 16 bundles where asking would come late, by [the usual rule](one-allocator.md).
  A relay says which bundles it lacks itself, so that its children do not ask for those.
- **Failure.** When a flow pauses, its viewers ask the gateway for frames as before. Four such requests take a viewer out of the tree.

## Measured

`limits/daily-copy`, simulated, on seed 1 unless it says otherwise. Each row is one run, with 4 to 8 s scored. The settings moved between rows, so only large differences count.

| | datagrams a second | p50, p99, ms | on time, % | upload per useful byte |
| --- | --- | --- | --- | --- |
| **a tree for every symbol** | 3,170 | 66.6, 119.5 | 99.971 | 1.285 |
| the same, on seed 2 | 3,157 | 66.8, 119.2 | 99.978 | 1.285 |
| **flows as committed,** on seed 2 | **2,809** | **69.7, 119.3** | 99.968 | **1.348** |
| a frame's last symbol never waits | 3,118 | 67.7, 119.9 | 99.942 | 1.363 |
| waits of 8 ms, and combinations at their whole worth | 2,855 | 69.8, 119.8 | 99.956 | 1.362 |
| at a quarter of it | 2,785 | 69.2, 121.4 | 99.943 | 1.328 |
| only streams that reach the gateway within 50 ms | 2,931 | 69.8, 121.4 | 99.962 | 1.296 |
| fatter flows: gateways chosen among a region's five strongest, and waits of 4 ms | 2,869 | 67.7, 116.2 | 99.975 | 1.352 |
| among its four strongest, which may not hand streams over | 3,042 | 69.3, 125.5 | 99.853 | 1.357 |
| among three, with slow viewers and larger frames in the flow too | 3,213 | 71.2, 127.0 | 99.762 | 1.392 |
| with no loss: a tree for every symbol | 2,797 | 63.2, **102.6** | 100 | 1.188 |
| with no loss: flows | 2,513 | 65.6, **111.7** | 99.994 | 1.199 |

The three rows of fatter flows added a penalty in `Gateways::unfitness` for all but the strongest few. It was a dozen lines, and is not kept.

As committed, in other calls. Each cell is one simulated run without flows, and one with them.

| | pairs served, % | datagrams a second | and |
| --- | --- | --- | --- |
| the copy with a deadline of 110 ms | 79.5, **65.9** | 3,886, 3,832 | upload per useful byte 1.63, 1.75 |
| with upload at 1.5 times demand | 0, 0 | 2,840 with flows | cameras at 341 and 326 kbit/s |
| its busiest tenth dies | | 3,576, 3,473 | on time in that second: 92.8, **89.3%.** Recovery: 0.8, **2.2 s,** which breaks promise 3. |
| two regions, in which a fifth of the cable members die; seeds 1 and 2 | | | frames missed in that second, of 100,000: 74 and 11, **268 and 89** |
| `quick/gallery` | 100, 100 | 803, 724 | p50 45.5, 50.2 ms |
| `slow/busy-large`, whose hosts are short of datagrams; flows with earlier settings | 65.0, **57.7** | 3,480, 3,454 | three symbols in five go outside any flow |

**On real processes,** `call-120` was played three times each way in turn, at c09ad038, on a quiet EPYC of 32 cores, with a plain build and 12 s scored. Every run was valid.

| | without flows | with them |
| --- | --- | --- |
| datagrams a second | 3,195, 3,146, 3,189 | **2,952, 2,908, 2,877** |
| cores a node | 0.148, 0.143, 0.150 | 0.148, 0.145, 0.134 |
| p50, ms | 60.6, 60.1, 61.0 | 62.1, 60.6, 61.6 |
| p99, ms | 118.6, 117.6, 117.6 | 118.1, 118.1, 116.7 |
| upload per useful byte | 1.290, 1.277, 1.292 | 1.325, 1.316, 1.318 |
| pairs that broke promise 3 | 0, 0, 0 | **2, 1, 3** |

So 9% fewer datagrams saved no processor time that shows through the noise. Five of those six pairs had a mobile viewer, which is too far to be given a flow. That was not traced.
With 30 members on four cores that they nearly filled, in one run each, flows served 54.7% of pairs against 98.1%, and sent no fewer datagrams. The whole daily call has not been played with flows.

Where a node's datagrams go, with flows as in the row of 2,785, and without them:

| a second | bundles: full; not | symbols by themselves | spares, mixes and combinations | requests; answers | routing | the mesh |
| --- | --- | --- | --- | --- | --- | --- |
| a tree for every symbol, with no loss | | 2,617 | 26 | 3; 2 | 91 | 78 |
| flows | 1,171; 362 | 619 | 211 | 87; 91 | 132 | 118 |

## What stands in the way

1. **Filling takes waiting or fat flows, and a gateway cannot be fat.** With ten streams it has upload for twelve copies, and its slow viewers and key frames seem to take half of those.
   Its load stood at 0.95, viewers fled to other gateways, and half of all symbols went outside any flow.
2. **One tree for several streams gives up what the spreader does best.** That sends the oldest streams directly and relays the young ones. A flow relays all or none.
   With no loss at all its 99th percentile is 9 ms worse, and the combinations mostly buy that back.
3. **A gap shows little sooner than a timer did.** We had read the 55 ms that a repaired frame waits as mostly the timer's. By arithmetic half is the round trip, and for a relayed viewer another quarter is the relay's hop.
   And a lost bundle holds up two frames, where a lost symbol holds up one.
4. **A quarter of the symbols stay outside.** Slow and mobile viewers, key frames, trunks, gateways with one stream, and any viewer who takes one of the streams elsewhere.
   Under strain viewers scatter, so flows shrink just when they are needed.
5. **Quiet links are not free.** Timings and offers used to ride with symbols, and now take 80 datagrams a second of their own.

**The goals for delay lie beyond both designs.** With no loss, and so no repair, the copy takes 63 and 103 ms. No way of repairing reaches 56 and 100.

## What it lacks, to be a default

- A relay's death must cost no more than it does without flows. It costs about four times as many frames.
- It must starve no pair, as it did on real processes.
- Its tree ignores how late and how lossy a relay is, except by its queue.
- Combinations do not keep to the viewer's [grant](downlink-budget.md), and speech has no precedence inside a flow.
- The lab's cheats do not read its records, so forging and swallowing relays have not been played against it.
- A node with flows off refuses their records, so all of a meeting must have the switch.

## What might pay

**Larger datagrams, link by link.** Those of 1,420 bytes [gave 9%](node-cost.md) at no cost in delay, and were left out because a source cuts its symbols once for every path.
A flow cuts anywhere, so each tree could use what its own links carry. By arithmetic that is 180 more datagrams a second saved. It needs each link to find its MTU.
