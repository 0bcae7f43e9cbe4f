# A cheaper lab

**The problem.** The lab added 0.035 of a core for each real node, and on many hosts it fell 12 to 21 ms behind, so that no run of 600 was valid. A profile had the switch at five sixths of the lab, and two thirds of the switch in the kernel.

| option | outcome |
| --- | --- |
| The switch copies a datagram once, not three times, and takes a mailbox's lock once a tick. | Kept, but it shows no gain: 1.49 to 1.56 cores for 42 nodes, against 1.46 to 1.65. |
| Ticks of 1 ms | Not built. An earlier trial saved 13%, but each hop is 0.25 ms later. |
| Nodes send straight to each other, and the shim holds each datagram until it is due. | Not built. A node would still pay its true cost, but on many hosts nearly all datagrams go through the switch anyway. |
| **The shim and the switch share memory** (`--share-memory`, `lab/shim/cable.h`). | Kept, and off by default. |

A node that waits for its socket is still sent its datagrams through the kernel, since nothing else would wake it. So are the peers of a site, whose one line needs them in the order of time.
A queue begins again at its front whenever it is empty, as a ring of the socket's size would never be in the cache.

It is off because a node is then spared the kernel's work on its datagrams, which a real member is not. No figure for a node's cost may come from such a run, and its report says so.

## How many nodes fit

`call-200.toml`, or three quarters of each of its groups, at 02d7d840 on a quiet EPYC with 32 virtual cores. Runs through the kernel lasted 25 s, and the others all 45. All were valid.

| nodes, through | pairs served | on time, % | rate | p99, ms | cores busy | the lab's | its lag, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150, the kernel | all | 99.97 | 400 | 120 | 26.3 | 6.2 | 2.0 |
| 200, the kernel | none | 88.3 | 228 | missed | 29.8 | 7.6 | 3.7 |
| 200, memory | all, three times | 99.98, 99.97, 99.99 | 400 | 120, 121, 121 | 26.2, 26.2, 25.8 | 3.3, 3.2, 3.2 | 2.0, 2.2, 1.7 |

So the lab takes 0.016 of a core for each node, not 0.04, and 200 nodes keep every promise. **They still miss one of the scenario's expectations:** 5.7 to 6.4% of coded bytes are useless, where it allows 5. With true sockets 150 fit, and 200 do not.

An earlier pair of runs of 200 failed both ways, with 87% on time through the kernel and 77% through memory. That machine waited 312 s for its own host meanwhile.
