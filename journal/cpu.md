# What a node costs to run

A member's laptop also decodes 40 videos. The goals under the daily call's load: 0.05 of a core on average, and for the busiest
relay 0.25 of a core and 60 MB.

**Memory and the busiest relay are within their goals. The mean is at its goal on one kind of machine and well above it on another.**
This table and the sections after it are from before guardians; [the fourth attempt](#the-fourth-attempt) has the latest figures.

| real processes, 40 cameras, 2% loss | mean cores | busiest | most memory |
| --- | --- | --- | --- |
| 80 peers, a 32-core Xeon VM that was busy with other work, two runs | 0.047, 0.057 | 0.08, 0.10 | 15 MB |
| 100 peers, a quiet 32-vCPU EPYC VM, three runs | 0.065-0.069 | 0.12-0.13 | 14 MB |
| 200 peers, the same VM, 26-28 of its vCPUs busy, three runs | 0.086-0.092 | 0.17 | 14 MB |

On loopback the sender also pays for the kernel's receiving side, a seventh of the total, so a node on a real network should cost a little less.

Unless it says otherwise, a figure below is the median of three runs of `tidemesh-lab run` on the quiet VM, variants taken in turn, at commit
`6c4812d`. The scenario is call-200.toml with half the peers and two regions (Miami and London), scored from 12 to 22 s. Each peer
still plays 1,400 frames a second, and sends about 3,000 datagrams.

## Wake-ups: the largest saving, and the only one paid for in delay

Under load the loop stops watching its socket and takes a turn every `--batch-ms` (`daemon/node_loop.h`). A publish is still sent at once,
and a quiet node still wakes for each datagram. Kernel receive stamps keep the wait out of the clock and queue measurements.

| batch | cores a peer | p50 / p99 ms | on time | upload per useful byte |
| --- | --- | --- | --- | --- |
| none | 0.136 | 80 / miss | 97.6% | 1.49 |
| 1 ms | 0.087 (0.085-0.088) | 71.0 / 123.2 | 99.96% | 1.22 |
| **2 ms** | **0.067** (0.065-0.069) | 72.7 / 124.6 | 99.96% | 1.26 |
| 4 ms | 0.060 (0.057-0.065) | 76.6 / 128.1 | 99.90% | 1.34 |

From 1 to 2 ms saves 22% for 1.7 ms. From 2 to 4 saves 11% for 3.9 ms, and more than doubles the misses. It saves so little because frames
with less slack need more parity and repair, which are datagrams too.

I expected no batching to be dear but quickest. It was the slowest, and I took that for a bug in the loop. It was the scheduler: on the busy
Xeon, 80 unbatched nodes played 96.7% on time, and the same nodes at real-time priority played 99.97%, reading 99.9% of their datagrams within 0.5 ms.
A hundred processes that each wake thousands of times a second spend their time waiting for each other.

## Savings that cost no delay

| step | cores a peer | p50 / p99 ms | kept |
| --- | --- | --- | --- |
| the first daemon: OpenSSL, and an Asio timer | 0.083 (0.077-0.084) | 72.7 / 123.4 | |
| AES-GCM from Intel's IPsec library | 0.074 (0.072-0.077) | 72.0 / 124.3 | yes |
| epoll's own timeout instead of the timer | **0.067** (0.065-0.069) | 72.7 / 124.6 | yes |
| mimalloc | 0.068 (0.065-0.068) | 72.7 / 124.5 | no |
| ... on huge pages | 0.066 (0.065-0.068) | 72.6 / 124.7 | no |
| ... and link-time optimisation | 0.067 (0.064-0.072) | 72.6 / 124.0 | no |

**Sealing.** The first profile had 15% in libcrypto, and `strcmp` in its top twenty: OpenSSL 3 looks up parameters by name for every
message. Sealing 850 bytes under one of 250 keys, on the Xeon, in nanoseconds:

| | OpenSSL 3.0 | Intel IPsec 1.3 | libsodium AES-GCM | Nettle | libsodium ChaCha20 |
| --- | --- | --- | --- | --- | --- |
| warm caches | 473 | 99 | 580 | 553 | 1,172 |
| after walking 6 MB | 670 | 209 | 652 | 841 | 1,192 |

OpenSSL stays for processors without AES instructions, and a test holds the two to the same bytes. It also stays in the simulator. Intel's library
clears one global error variable in every call, so on 8 threads a seal took 450 ns instead of 125.

**The timer.** `strace` showed Asio setting its timerfd twice a turn, a third of all system calls. The gain was a tenth, more than I expected of two calls;
part of it is that the wait now begins after a turn's work, so turns are slightly further apart. The loser is the loop before
"daemon: wait with epoll's own timeout instead of a timer".

**The allocator** was 6% of the profile, and changing it gained nothing, though it does help the simulator.

## What is left is datagrams

At 200 peers `sendmmsg` is 45% of a node, `recvmmsg` 13%, waiting 4% and writing to the client 4%. No function of ours is above about 2%, and
GF(256) arithmetic is 2%. So I counted, in a call of 80, how many datagrams could be saved. They average 800 bytes. One in five goes to a peer that already has
one in the same batch, because symbols are spread over many relays on purpose.

- Packing them together would save 5.6% of datagrams, and would put parity in the very datagram that it protects.
- UDP segmentation offload could carry 14%, and would save only part of the cost of those.
- Forbidding fragments spares the kernel an IP id for each (1.4% on the Xeon), but would cut off anyone behind a tunnel narrower than 1,420 bytes.

None was built then. Packing was later, without the parity: see [bytes.md](bytes.md).

## On a busy machine

A node that waits for a core is a slow relay. With 32 spinning processes of the same priority beside the 100 peers (commit `6959b19`), 82-86% of frames were on time.
Asking the kernel for 0.5 ms time slices (`platform/scheduling.h`; Linux 6.12 and later) raised that in each of three pairs of runs: 85.6 to 86.7%, 81.6 to 91.1%
and 83.6 to 94.1%, at the same cost. The lab itself lagged too much for the first pair to count. It is kept, but it is no cure, and it made no difference
that I could see where the nodes competed only with each other. Here every relay is starved at once, which a real meeting should seldom see.

## How many peers fit on one host

The goal of 300 on one 32-core host was missed. On the EPYC VM, whose user-space network takes 8 cores at 200 peers:

| peers | vCPUs busy | on time | |
| --- | --- | --- | --- |
| 100 | 10-11 | 99.95-99.96% | valid |
| 200, commit `6c4812d` | 26-28 | 99.92-99.95% | valid; p50 64 ms, p99 124 ms |
| 200, commit `6959b19`, on a VM that often waited for its own host | 29-30 | 57-94% | six runs, five of them valid by the lab's lag |
| 300, batches of 2 and of 4 ms | 29-30 | 8% and 18% | one run each |

Past about 90% busy it collapses rather than degrades. Late nodes look like lossy ones, parity and repair grow (from 1.29 to 1.4-2.2 bytes per useful byte),
and that takes more processor still. My first comparison, at 200 peers and an earlier commit, was all in that state and told nothing; hence 100 peers above.
The lab's lag does not show this, since the lab runs ahead of the nodes: read `busy_cores` beside it.

What now happens on a full machine is in [late-nodes.md](late-nodes.md).

## The second attempt

The same 100 peers on EPYC VMs, three runs each. Variants in one row took turns on one VM; the VMs differed by a fifth. None of these costs any delay.

| change | cores a peer, before | after | kept |
| --- | --- | --- | --- |
| two parcels to a datagram, and fewer rosters | 0.074, 0.067, 0.078 | 0.071, 0.072, 0.077 | yes, for its 4% of datagrams |
| all that, and [guardians](guardians.md) | 0.070, 0.071, 0.070 | 0.079, 0.083, 0.080 | yes, for 16 ms at the 99th percentile |
| link-time optimisation | 0.079, 0.083, 0.080 | 0.076, 0.085, 0.074 | no |
| mimalloc on huge pages | the same | 0.071, 0.086, 0.070 | no |
| both | the same | 0.075, 0.072, 0.072 | no |
| mimalloc, and a link's key tables fetched at once | 0.093, 0.082, 0.077 | **0.076, 0.078, 0.072** | yes |

So **a node is no cheaper than it was**: the savings about paid for the guardians, on a call where half the viewers are an ocean from the source. The last row's
ranges overlap, as they did on the busy Xeon (36 peers, five runs each: 0.039-0.049 against 0.039-0.046).

- **On the Xeon the kernel is only a third of a node**, and the rest is cache misses spread thinly: sealing 7%, the C library's allocator 10%, and nothing of ours above about 2%.
- **Huge pages gained the most, and were refused.** With them the lab fell 15 to 20 ms behind in three of twelve crowded runs, against at most 7 ms in all the others. And on the Xeon
  a viewer with a nearly full downlink got stuck behind its own parity in five of seven runs, and in none of six without. I take both for the stall of touching 2 MB of a virtual machine for the first time.
- **Mixes** took one pass to combine a frame and another to add it, and made their tables each time. Without that, ISA-L's share of a simulation fell from 9.6 to 7.5%.
- **Waking the busiest senders twice as often** seemed the cheap way to win delay, since most datagrams leave a quarter of the nodes. Simulated on `call-200.toml` it took 0.8 ms off
  the median and nothing off the 99th percentile, for 3% more processor. The loser is "daemon, sim: wake the busiest senders twice as often; charge simulated daemons for their work".

## The third attempt

`call-200.toml` with so many peers. Old is a6c6be9, and took turns with new. The Xeon was busy with other work, and the call had seven of its cores.

| | cores a peer, old | new | p50 / p99 ms, old | new |
| --- | --- | --- | --- | --- |
| 60 peers, Xeon | 0.057, 0.052, 0.054 | **0.041, 0.048, 0.044** | 61.7-62.8 / 111.2-112.5 | 61.1-61.6 / 113.1-114.1 |
| 200 peers, 32-vCPU EPYC | 0.097, 0.091 | **0.089, 0.080** | 62.9-64.2 / 110.4-114.2 | 62.1-63.6 / 111.1-113.1 |
| ... in a third pair, while that VM waited for its host | 0.087 | 0.079 | 91.0% on time, not valid | 99.6% |

That is a fifth on the Xeon and a tenth on the EPYC, and a node has grown from 16 to 21 MB. **One host still holds 200 peers at full rate, and not 240.**
Runs of 240 to 300 are valid by the lab's lag, but [shed rate and frames](late-nodes.md#a-machine-that-is-full).

Runs on the Xeon differed by 7%, more than most savings. So variants were dealt out among the nodes of one run, by `--program`, and moved round between runs.
That tells 2% from nothing. Each figure below is the change in processor time for a datagram.

| change | | kept |
| --- | --- | --- |
| clearing the vector registers after ISA-L | -1% and -9%; **-14% of a simulation** | yes |
| huge pages | -9%, and -5% in a second set | yes |
| a batch of 4 ms | -14% | only on a full machine |
| tcmalloc; jemalloc | 4% and 7% dearer than mimalloc on huge pages; level with it on huge pages | no |
| link-time optimisation, no PLT, a static C++ library | +1% | no |
| solving mixes on their weights first, taking known frames out only at need, and fetching keys earlier | -1% | no |

- **ISA-L 2.30 has no `vzeroupper`.** The clue was in a profile: the few instructions that wrap `exp` cost nearly as much as `exp`. Plain arithmetic was paying for a change of vector state, far from the cause.
- **Huge pages** had been refused for the stall of touching one. Now 8 MB are touched before the node joins, and the rest of the heap is ordinary (`daemon/heap.h`).
- **The beat** is a periodic timer of 2.5 ms, which is about what a wait of 2 ms came to. It tells a node how late it is.
- **Fragment ids** (1.4%) are no longer drawn. Fragments are forbidden until the kernel says that a path needs them.
- **Keeping each node, its switch thread and its user on one core** saved the nodes 2 to 8% on the Xeon, and cost the lab as much in threads.
  On the EPYC the VM got only half of its processors during that trial, which so told nothing.
- Control traffic was not touched.

### Waking together: cheaper, and taken out

If every node on a machine beats at whole multiples of its period, one interrupt wakes them all. On seven cores, timer interrupts fell from 35,000 to 13,000 a second, and those between cores from 12,000 to 2,600.
On the EPYC 200 nodes then took 0.070 to 0.073 of a core in four runs, and 0.079 and 0.084 in two, against 0.093 to 0.099 for the old in most.

But they queue behind each other at every beat, so frames were lost with a fifth of the machine idle, and waiting no longer told a full machine from a busy one.
The run at 0.084 had 26 of 32 cores busy and played 98.2%, where nodes with their own phases played 99.98% at that load. With 50 peers on three cores it was 98.0, 99.6 and 99.8% against 99.9, 99.7 and 99.9%.
It was also in the code that [collapsed on twelve hosts](false-verdicts.md). And it saves a real member nothing, with one node to a laptop.
The loser is "daemon, relay, rate: wake on a common beat, shed work on a full machine, and keep the cap through a stall".

## The fourth attempt

Only changes that leave a seed's record the same to the byte. **They made [the simulator](simulator.md#waiting-for-memory) up to a quarter cheaper, and a real node hardly at all.**

On a busy EPYC one miss in the cache cost 190 to 250 ns, and each of 32 at once 8. Nearly every hot line of ours was the first touch of something. So a turn now asks for its links,
streams and frames together, before it needs them (`base/prefetch.h`, `mesh/links_ahead.cpp`), and playout's tree became a flat table. None of this costs delay.

With old and new dealt out among 30 nodes on four cores of that machine, and swapped between runs, new took 6, 9, 9, 7, 0 and 5% less in six pairs. The pair with no gain ran while the rest
of the machine was quiet. A node took 0.04 of a core then, and 0.07 otherwise, for the same work: **the neighbours' use of memory matters more than anything that we changed.**

On a whole host the gain does not show. This is `call-200.toml` with so many peers for 25 s, on a 32-vCPU EPYC of an older kind, old (e91b462) and new in turn.
During the first pair the VM waited for its own host. All 18 runs were valid by the lab's lag, and none played a late frame. Only the last two pairs at 200 exit 0.

| peers | | cores a peer | cores busy | on time, % | lowest rate | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | old | 0.079, 0.078, 0.066 | 25.0, 23.2, 20.2 | 99.80, 99.98, 99.98 | 400 | 127, 114, 112 |
| | new | 0.078, 0.084, 0.072 | 23.7, 24.8, 21.6 | 99.81, 99.97, 99.98 | 400 | 123, 115, 112 |
| 240 | old | 0.072, 0.080, 0.081 | 25.8, 27.7, 28.3 | 98.92, 99.90, 99.97 | 296, 400, 400 | missed, 118, 114 |
| | new | 0.078, 0.081, 0.082 | 28.0, 28.3, 28.4 | 98.33, 99.87, 99.96 | 334, 400, 400 | missed, 120, 115 |
| 300 | old | 0.067, 0.067, 0.068 | 29.4, 29.7, 30.3 | 90.1, 80.0, 83.3 | 221, 276, 337 | missed |
| | new | 0.068, 0.067, 0.065 | 30.1, 29.5, 28.8 | 89.9, 90.0, 93.0 | 253, 256, 295 | missed |

If anything new is the dearer there. The busiest node took at most 0.19 of a core and 22 MB. **Both goals are still missed**: 0.05 of a core on such a processor, and 300 peers.

| also tried | | kept |
| --- | --- | --- |
| the lab's switch reusing the buffers that it has just sent, and fetching ahead (in "new" above) | the lab took 6.6-7.2 cores at 200 peers, against 6.3-7.8 | no |
| a last-in, first-out cache in front of mimalloc | -2% of a simulation, nothing in a node | no |
| link-time optimisation | -3% of a simulation; the lab then links only as one partition | no |
| narrower fetches, and no masked stores in the simulator's cipher | -1% of a simulation | no |
| keeping `Subscriber::detour` instead of scanning the relays; indexing the ledger for `push_parity` | not built: they are 0.8% and 0.2% of a simulation | |

Half of a node is the kernel moving datagrams, as is four fifths of the switch, and nothing in there is large or ours to leave out. What remains is to send fewer datagrams, which is a change of design.

## On two cores

`./dev demo` and `./dev test` at e91b462, in a fresh minimal Debian 12 root, on two cores of a busy machine. No package was missing. Installing and building took under 8 minutes, and the demo played all of its 5,519 frames.
The tests took 56 minutes more, half of that building: 960 passed, 30 were skipped and one failed.

- **The failure was `npm ci`**, which did not trust the certificate that our network showed it. So the page's other nine tests did not run, and they have still not been tried with Debian's own Node.js.
- A changed root cannot make namespaces, so the tests of NATs, routers and several hosts were skipped. Outside it, also on two cores, those and the page's all passed.
- CMake counts the machine's cores and not the ones allowed, so the 600-person call was played too. It passed, in 780 of its 900 s.

## Why real processes are later than simulated ones

It is the batch. The simulator wakes a node every millisecond, and a daemon every 2.5 or so. A frame meets up to five such waits, a repair three more, and later frames buy more parity.
With 100 peers, before guardians:

| | p50 / p99 ms | useless |
| --- | --- | --- |
| simulated | 74.5 / 123.8 | 3.9% |
| with `--wake-ms 2 --stall-ms 0.5` | 77.6 / 130.3 | 5.0% |
| real, three runs | 77.6-78.7 / 130.1-130.4 | 4.7-5.5% |

The 7% of the daily call on twelve hosts is not explained by that. Stalls push the right way, but not far enough: in `call-200.toml`, `--hiccup-ms 30` took useless bytes from 4.8 to 5.4%, and 10 to 4.5%.
