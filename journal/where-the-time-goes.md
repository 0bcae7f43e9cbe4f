# Where the time goes

**The question for many machines:** how does the daily call run on 600 real processes with real sockets, and what do its nodes wait for?
One machine of 32 cores carries 150 nodes, so it cannot say.

## Method

`tidemesh-lab run scenarios/daily-call.toml --hosts ... --mtu 16000 --detail`, with neither `--share` flag, on 49 shared virtual machines of 8 AMD EPYC cores. The first only judges; the others
have 12 or 13 nodes each. They are joined by tunnels that use the same cores, and their speeds differ by up to a factor of 2. Builds are plain, without the profile that users get.
The tables are the lab's own: `time_by_phase`, `time_by_activity`, `last_viewers` and `by_machine` ([what they mean](../docs/lab.md)). The lab calls every such run not valid, since some host always lags.

**The limit** is each frame's shortest path, with both last miles, and with no queue, loss or processor. For the start it is about 0.3 s: one round trip to a gateway, one from there to the source, and a key frame's way back.

## Before: 374181e1

Two runs, of seeds 11 and 12. Times are typical / slowest 1%, in ms. "Missed" means past the deadline of 150.

| | the limit | seed 11 | seed 12 |
| --- | --- | --- | --- |
| **pairs served** | 100% | **6.1%** | **9.6%** |
| sound pairs served; their frames played | | 13.5%; 92.7% | 17.8%; 95.4% |
| speech on time | | 89.8% | 67.3% |
| nodes on hosts that lag | | 35% | 30% |
| **a frame at a viewer** | **35 / 82**, and 32 / 76 | **97 / missed** | **89 / missed** |
| half of its viewers have played it | | 93 / missed | 87 / missed |
| 90% have | | missed | 135 / missed |
| the last has | 92 / 101, and 82 / 99 | missed | missed |
| phase 1: another region's first viewer has | | 56 / missed | 51 / missed |
| phase 2, from then: half of that region | | 39 / missed | 37 / missed |
| 90% of it | | 77 / missed | 71 / missed |
| its last | | missed | missed |
| the start: s until half, 90% and all nodes have a picture | 0.3 | 0.13, 0.61, 18.6 | 0.11, 0.42, 17.2 |
| until they have every picture | 0.3 | never | never |
| a node computes, % of its time: typical; 90th percentile | | 10.2; 15.6 | 10.5; 15.6 |
| is in the kernel, mostly sending and receiving | | 3.8; 7.9 | 3.9; 8.0 |
| **waits for a core** | | **9.1; 18.8** | **9.6; 19.0** |
| waits for the disk, as far as the kernel counted | | 0 | 0 |
| sleeps until its next turn, typical | | 75 | 74 |
| **who was last:** on a host that lags | | in 68% of frames | in 72% |
| in London, which has 8% of the people | | 25% | 25% |

No frame was wrong, late or out of order in seed 11; seed 12 exited 3, which says the same.

**The machines are not full; they are late.** A typical host had 5 of its 8 cores busy: 2 with nodes, 0.9 with the lab and the rest with tunnels. All three grow with datagrams, not with bytes.
A node waits for a core almost as long as it computes, and each of a frame's three hops pays that wait.

**The nodes' own reaction adds load.** In seed 12 each node sent 3,870 datagrams a second, against 3,140 in the simulator. Each second it changed 9 routes, of which 5 were failovers from peers that
had not failed, opened 10 links and asked for 168 repairs. Of the bytes received, 13% were useless.

**Why the last were last:** slower machines, in seven frames of ten. The rest had the longest way. Some cameras on the worst hosts were played by nobody for the whole call, which is why no viewer ever had every picture.

So the work is in this order: give each node less to do when it is late, cut datagrams, and stop discarding frames that came in time.

## Old against new

**The question for many machines:** does a node that sheds load do better than 374181e1 at full size, where a quarter of the hosts are slow, where two thirds are, and where none is?
