# A wide host runs out of its one core

**The problem.** `real-call` [served 2% of its pairs on real processes](guests-on-many-machines.md), and 61 to 84% in the simulator. Its twelve offices have 200 to 400 Mbit/s each, and about 65 guests.
They took 0.5 to 0.9 of a core at 150 to 200 Mbit/s, which is about 27 µs for each packet sent, and a node was one thread.

**The limit** is about 5 µs a packet: 3 to 4 in the kernel, and under 1 to seal and copy it. After the failure an office needs about 300 Mbit/s, or 32,000 packets a second. At 27 µs that is 0.86 of a core, with no room for a burst.

## Where it went

Samples of the eight busiest nodes in `real-call`, on 25 hosts, in % of their time. The record layer had been replaced already: in a smaller call OpenSSL's took 21%, and the new one takes 5.

| | before the failure | after it | what was done |
| --- | --- | --- | --- |
| `sendmmsg` | 20 | 16 | on a thread of its own |
| DTLS handshakes | 10 | 19 | on another |
| a price for each ping, which visits every guest | 6 | 8 | |
| forwarding and bundling | 10 | 5 | |
| SCTP and the record layer, both ways | 16 | 12 | |
| the meeting's log | 6 | 8 | |
| `recvmmsg` | 4 | 3 | |

**Shortage feeds itself.** Guests who are badly served dial other hosts, and a handshake costs 2 ms, two fifths of it in OpenSSL 3.0's decoding of the guest's certificate. One office waited 82 ms for each turn while it sent only 17 Mbit/s.

## What was built

- **Our own record layer,** on the GCM that members use. OpenSSL still shakes hands, and is then let go. Its records cost two allocations, a pass through a BIO and several lookups of parameters by name.
  A test plays it against plain OpenSSL in both roles. The lab's guests use it too, so **the lab is lighter by that much.**
- **A thread that sends guests' datagrams,** through a second handle of the socket. A turn with under eight sends them itself. Members' datagrams never go that way, since they say when they left.
  Nor do those that need a named source address or NAT64, nor any on Windows.
- **A thread for handshakes.** A connection's packets wait while one of its steps is there.
- **A turn's own work is no wait for a core.** One frame for 65 guests outlasts a beat. So a host that was half idle read itself as short, shed its pictures to a sixteenth for all its guests, and kept the guests.
  Lateness now counts from the end of the turn before, until the node has not caught up for 50 ms.

## What it gains

Two offices with 140 guests, on a quiet machine of 32 cores, three runs each in turn. This is `real-small` with two offices, two fibre members and no events.

| | c2ad3e2a | 43f25f00 |
| --- | --- | --- |
| cores of the busiest node, all threads | 0.56, 0.53, 0.54 | 0.55, 0.51, 0.50 |
| pairs served, % | 94.6, 95.2, 94.8 | 95.1, 94.9, 94.2 |
| speech on time, % | 99.94, 99.93, 99.95 | 99.88, 99.91, **99.57** |
| the worst pair, % | 90, 95, 98 | 94, 83, **0.3** |

So where one core is enough, nothing is gained, and the third run had a guest that was not served for 12 s. That was not traced; the old code has had such pairs too. The share that is left on the node's own thread was not measured. By the table above it is about two thirds.

`real-call` on 31 hosts, seed 31, one run each, with the new record layer. The first three rows had the same hosts.

| | frames on time | speech | pairs served before the failure |
| --- | --- | --- | --- |
| own work counts as a wait | 32% | 57% | 4% |
| it never does | 55% | 77% | 11% |
| no shedding at all | 51% | 71% | 10% |
| as committed, with both threads, on other hosts, of which six lagged | 53% | 75% | 14% |

The old code's run on those last hosts was void, since their network had broken. **So the threads have shown no gain at full size yet.**

With the rest of that day's work, at c5b42f8d, seed 33 served 24% of pairs before its failure and 5% after, with 68% of frames on time, on 49 hosts. The busiest node took 0.94 of a core, in all its threads.
08790707 had served 13 and 4% on that seed, with 44% on time, but on other hosts.

## What we guessed wrong

- **That the cap on a strained node's offer had cut the hosts' room.** It binds only what they offer to members.
- **That one busy machine could show it.** There a node waits for a core a quarter of the time, and cameras are cut even with shedding off. The same call holds on a quiet one.

## What stands in the way

[The next attempt](host-loop.md) took up the second and third of these, and weighed the last.

- **A host's room ignores its processor.** It should take only the guests that its core carries, and the simulator should charge it for their packets and handshakes.
- **The profile that is left is flat,** and a tenth of it is the allocator's misses of the cache. Each packet is copied and allocated at least four times on its way out.
- **About two of five packets at a host come from its guests,** and most of those only acknowledge.
- **All of a guest's transport could leave the node's thread,** which would halve it again. Files, chairs and field lines call its association directly, so that needs queues between them first.

**The question for many machines:** what does a host spend among 1,000 people, before and after the failure, that one host with its own guests does not show?
