# A cheaper node

**The problem.** A node that watches 40 cameras took twice the processor time that it did before frames were signed. Checking signatures was a third of it.

## The check

No library that we found keeps a table for each key in C or C++. The one that uses AVX-512 is in Rust, runs only on that, and wants eight signatures at once, where a turn has three or four.
So the sum of a signature's points is spread over vector lanes: eight with IFMA, four with AVX2, and one elsewhere, all from one template (`wire/curve_lanes.h`).

In a real node, fetching the table's entries took 6.8 µs a check, which is more than the lanes then need to add them. An entry was two cache lines, with `2dxy` worked out beforehand. It is now only `x` and `y`, in one line, for two more multiplications.
That halves the tables, so a key's digits can have 7 bits, and the 63 terms fit eight rounds of eight. Inversion is by division steps, and GMP is no longer needed.

| a check, with 44 keys in turn, on a busy Xeon | µs |
| --- | --- |
| libsodium | 57 to 99 |
| before | 13.4, 16.7, 18.8 |
| one lane | 13.5, 14.1, 21.7 |
| AVX2 | 10.6, 16.1 |
| AVX2, with GCC left to reorder the products | 11.5, 12.7, 20.7 |
| IFMA | 6.1, 7.1, 8.0 |

Of the last, about 2 µs is the inversion, and 2.5 the sum. `fuzz/targets/signatures.cpp` holds each of the three to libsodium's verdict, and to each other at the edges of their limbs. It found no fault in 96,000 inputs, which took 55 minutes on a busy Xeon. It has not been run on arm64.

## A whole node

`bench/cost/deal.py` deals several builds out among the 42 nodes of one call, since whole runs differ by more than most changes gain.
These are cores a node, on a quiet EPYC of 32 cores that has AVX2 and no IFMA. Every run played at least 99.99% of its frames.

| | old | new |
| --- | --- | --- |
| the check alone, dealt out in two runs | 0.1195, 0.1174 | 0.1101, 0.1094 |
| 5079439 against 2108adb8, whole runs in turn | 0.1170, 0.1137, 0.1089 | 0.1017, 0.1126, 0.1029 |

So the lanes save 7% there, and a node costs 0.91 of what it did by the medians, with ranges that overlap. The goal is 0.6, and the floor about 0.4. With IFMA a whole node has not been timed on a quiet machine.
A profile on a busy one has the kernel at 27%, the check's own arithmetic and fetches at 12%, and hashing at up to 7%. The rest is thin, and seems mostly to wait for memory.

## A build from a profile

`./dev build` and `./dev package` compile the node twice more: with counters, which a call of 16 real nodes and 3 guests fills, and then from that profile with link-time optimisation (`packaging/guided/`).
The simulator would train it the same way each time, but it runs neither the daemon nor the real cipher. A profile in the tree would go stale with each change. Code that the call never runs is optimised as before.

Dealt out in two runs, a node took 0.0986 and 0.1013 of a core without it, and **0.0900 and 0.0915** with it: 9 and 10% less. The build takes 184 s more on 32 cores, after 110. The other commands of `./dev` skip it, and so do the builds for Windows and arm64.
So the tests run the plain build, and the bytes of a package differ from one build to the next.

| whole runs in turn, 22 s each | cores a node | pairs served | on time, % | p99, ms |
| --- | --- | --- | --- | --- |
| 5079439 | 0.104, 0.120, 0.114 | all | 99.997, 99.997, 99.996 | 118.1, 118.6, 117.1 |
| 02d7d840 | **0.095, 0.097, 0.092** | all but one, twice; all | 99.981, 99.974, 99.983 | 116.6, 118.6, 118.6 |

That is **0.83 by the medians, where the goal was 0.6.** An earlier set gave 0.108, 0.105 and 0.113 against 0.092, 0.095 and 0.117. Its last run was not valid, as the machine was waiting for its own host.

The new code's extra misses are large frames at far viewers, and do not come from this build. In four plain runs each, 1deb839f served every pair, and 0e00af76 left one to three unserved in three.
The simulator shows them too. They came with 68b2b87d or later, perhaps with 048c98dc; that was not bisected.

At e00464ec, three runs in turn of `bench/cost/deal.py` gave 0.0956, 0.0934 and 0.0964 against 0.1136, 0.1149 and 0.1123: **0.84.** Its 42 nodes have too few links for any to doze.

## What was left out

| | gain | why not |
| --- | --- | --- |
| turns of 4 ms, not 2.5 | 0.082 against 0.092 and 0.095, in one run | See below. `--batch-ms 4` gives it to whoever wants it. |
| datagrams of 1,420 bytes on every path, which bounds what finding the path's MTU could give | 9 and 8% fewer datagrams; upload per useful byte 1.334 and 1.319 to 1.320 and 1.315 | That is perhaps 3% of a node. A source cuts its symbols once for all viewers, so narrow paths would need each split in two, which doubles their losses. Datagrams stay at 1,232 bytes, and fit an MTU of 1,280. |
| any number of parcels in a datagram, not two (2513b379) | 0.8 and 0.2% fewer datagrams in `quick/gallery` | Three seldom wait for one peer, since symbols are spread on purpose. |
| the program's own code on huge pages; 24 MB of heap on them; the kernel's usual time slices | 4, 2 and 4% dearer, in four deals that differed by up to a fifth | We had guessed that a cold turn mostly waits for page tables. |
| one inversion for a turn's signatures | not built; about 2% by the figures above | Frames would be checked, and so passed on, only at the turn's end. |
| one signature for several frames | not built | A frame would wait 33 ms for the next, or be played unchecked. |

The rows with two figures are seeds 1 and 2 in the simulator, of `quick/daily-call` unless they say otherwise. So are these:

| turn, ms | frames missed, % | p99, ms | upload per useful byte |
| --- | --- | --- | --- |
| **2.5** | 0.011, 0.018 | 121.4, 121.7 | 1.320, 1.314 |
| 4 | 0.037, 0.039 | 123.3, 125.5 | 1.338, 1.331 |
| 5 | 0.073, 0.085 | 125.6, 126.6 | 1.338, 1.344 |

For that table the simulator reported each beat to its node, as the daemon does. It otherwise does so only on shared hosts, so a node takes half a turn for a wait for its core, and `sim --batch-ms 3.3` cuts a calm call's rates.

## What stops it

The longer turns put one at about 70 µs before any work, or 0.03 of a core. It makes six system calls, of which one could go. A model with no protocol at all takes 0.055 for the same datagrams, ciphers and signatures, of which 0.005 is waking; that was on a Xeon.
Together that is about 0.08 of today's 0.095, and the goal was 0.068. So no tuning of the protocol's code reaches it. It would take both longer turns and fewer signatures, and each costs delay.

A profile of the plain build at 6bbaf064, on a Xeon with IFMA, has the check's sum at 6.7%, its inversion at 4.8 and the rest of it at 2.7; OpenSSL, which hashes the frames, at 4.9; the allocator at 4.7; and the ciphers at 4.0. Nothing else is over 2.4%.
Its datagrams went through shared memory, and its 42 nodes shared five busy cores and played only 98.6%, so it gives shares and no cost. The inversion is the largest item above its floor: one for each turn would save about 3%. The 70 µs of a turn are measured, but are not shown to be the least possible.

## A guest, beside a viewer of Janus

`web/isolated bench/janus/cost.ts` gives the same eight cameras of 400 kbit/s to Chromium viewers of Janus 1.1.2's streaming plugin, and to guests of one host, at the same time and with no loss. All had 30 frames a second.

| thousandths of a core, in three runs on the EPYC | with one watching | with eight | each further one |
| --- | --- | --- | --- |
| Janus | 31, 40, 34 | 322, 316, 273 | 41.7, 39.5, 34.2 |
| a host | 42, 39, 37 | 154, 124, 118 | **16.1, 12.1, 11.7** |

So a guest costs 0.31 to 0.39 of a viewer, where the aim was a half. The first run had the plain build of e9d2d1a2, and the others the guided one of 02d7d840. Loss, which both answer with more packets, was not tried.
