# The simulator

**Problem.** Every design question waits on a simulation of the daily call: 600 real `Node`s with real sealing and coding, 79 million
datagrams after the warm-up. It has to use all cores and still give the same figures on any number of them.

**Decision: conservative windows.** No datagram reaches another peer sooner than the least path delay, 4 ms in the daily call. So time
passes in windows of that length, and in each one every peer runs alone, on any thread, through all that it has to do. Datagrams go into the
receiver's inbox with a time and a serial number, and are taken out in that order, never in the order in which threads posted them. Events
and starts happen between windows. One event queue for all would be simpler, but serial. Optimistic simulation would need a `Node` that can be
rolled back.

- A window ends when its *tasks* are done, not when all *threads* have met, so on a busy machine a thread that has lost its core delays
  nobody unless it holds a peer. A peer stays with one thread, and so in one cache, until that thread falls behind.
- The downlink runs one last mile behind its node. That puts both last miles into the lookahead: 4 ms instead of 3.
- A node wakes at most once a millisecond, as a daemon under load does. Whether that is true enough is in [real-runs.md](real-runs.md).

`tests/sim` replays a call with six kinds of accident on 1, 2 and 5 threads, and compares every played frame to the microsecond.

## Speed
All of these were taken while other work kept the 32-core machine at a load of 35 to 60, so they are CPU seconds, from runs made side by side.

| what | before | after |
| --- | --- | --- |
| the lab alone: 600 dummy nodes sending 2,500 datagrams/s each, 20 s (machine idle) | | 19 CPU-s, about 0.7 µs a datagram; 2.5 s on 8 threads, 1.1 s on 30 |
| daily call, first 8 s: one signature check a thread instead of one a node, packets fetched ahead, and a flat directory | 158 | 112 |
| call-200, 10 s: a stream's frames in a flat table instead of a tree | 46.7 | 42.2 |
| the same on two threads: mimalloc on huge pages | 45.4 | 38.9 |
| ... the C library's allocator on huge pages | 45.4 | 38.8 |
| ... and with a larger cache for each thread | 45.4 | 42.8 |
| mimalloc on an arena of our own, all of it huge pages | 38.9 | 38.1 (not kept) |

mimalloc was chosen over the equally quick C library because that one's setting has to be in the environment before the program starts.

**The whole daily call takes 1,270 CPU seconds and 2.4 GB: 228 s on 8 threads of that busy machine.** It was not timed on 32 idle cores.

**Longer turns.** A peer whose last mile is longer than its region's shortest hears later and is heard later. So it may run ahead of the window and then sit out the next
few, and is fetched into the cache less often. With that and three hot look-ups made cheaper, the figures are the same to the byte. It was timed only together with a throwaway
checksum in place of AES-GCM: the daily call's first 17 s took 63 s on 3 cores against 93, one run each. OpenSSL had been 22% of the 93, so the part that was kept is the smaller.
The simulator still seals for real.

### Waiting for memory

Later, the same binary took 24 or 52 CPU seconds according to what the rest of the machine was doing. So each pair below shared one core at one time. They played `call-200.toml` for 10 s, and their records are the same to the byte.

| what | before | after |
| --- | --- | --- |
| an AES-GCM of the lab's own, on 512-bit vectors | 60.9 | 51.7 |
| links, packets and NAT mappings fetched together; small tables in place | 55.7 | 52.4 |
| the same for streams, frames and the node's own parts | 37.4 | 35.4 |
| **all three, on `quick/storm.toml` for 32 s** | **50.8** | **37.1** |

- **The cipher** (`lab/sim/vector_gcm.cpp`) keeps 300 bytes for a key, in one place, and takes 220 ns for 850 bytes. libsodium's took 750. A checksum would have been shorter, but the nodes
  would no longer seal for real. A test holds it to OpenSSL's bytes, and it is not in the daemon. Without those instructions OpenSSL is still used.
- On a 32-core machine without them, the daily call's first 17 s took 257, 281 and 323 CPU seconds against 326, 307 and 359, in turn.
- [What gained too little to keep](cpu.md#the-fourth-attempt).

## What I guessed wrong
I expected the queues and the barrier to matter, and about 5 µs a datagram. It is nearer 13, and the lab's own share is about a tenth. The rest
is cache misses spread evenly over the protocol: a node meets each of its hundred links about once in 30 ms, by when 599 other nodes have been through the
cache. The largest single item was OpenSSL, at 21 to 23%, about twice what its warm speed would explain. The daemon's quicker library cannot
be used here, because it writes to one global variable in every call.
