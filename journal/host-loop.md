# What is left on a host's loop

**The problem.** [A wide host runs out of its one core](host-cost.md), and two more threads had shown no gain at full size. The goal was a third of the loop's time for each guest.

**The answer. It is missed.** On a busy machine the loop takes 0.91 of what it did by the medians of runs in turn, and 0.82 when set against the sending thread. It has not been timed on a quiet one, nor in `real-call`. The profile that is left is flat, and the packets are nearly all needed.

## Where it went

`bench/cost/host.py` plays one office with 69 of `real-call`'s guests, with pods. The other column is the offices that took over 45% of a core in `real-call` itself, seed 33, on 49 machines.
Both are % of the loop's samples, in plain builds.

| | `real-call`, before | one office, with the new packet path only |
| --- | --- | --- |
| SCTP and DTLS, in | 12 | 9 |
| SCTP and DTLS out, with the hand-over of messages | 12 | 12 |
| `recvmmsg` | 5 | 8 |
| `sendmmsg`, for members and for turns with few packets | 5 | 4 |
| waking, and waking the other threads | 4 | 8 |
| pods: choosing relays, orders, receipts | 9 | 15 |
| forwarding, bundling and mixing | 14 | 14 |
| frames from members and guests' cameras | 9 | 8 |
| the meeting's log | 7 | 1 |
| guests' news, as JSON | 4 | 3 |
| sharing the upload out, and prices | 4 | 2 |

That run of `real-call` served 19% of its pairs before the failure. One sound office's loop took two thirds of a core. **But in 9 of 23 samples the machine had lost 24 to 56% of its time to its own host,** which no saving here makes up for.

## The packets

| a second, for 69 guests | out | in |
| --- | --- | --- |
| with data | 20,500, of about 850 bytes | 6,200 |
| only an acknowledgement, with no gap | 2,150 | 7,600 |
| the same, which tells of a gap | 150 | 8,900 |

**The limit** is about 1.6 µs of the loop for each packet sent, by arithmetic: 1 to receive what answers it, 0.4 for two ciphers and 0.2 for copies. The sending thread takes 6 more, with the loopback's delivery. The loop took 13 to 22.

- **Fewer acknowledgements would save little.** A browser answers every packet while it sees a gap, and at 2% loss one is open for two packets in five. Never asking it to hurry would save at most 2,000 of 22,700, and losses would show later.
- **Holding back the host's own** would save about 3% of its packets, since most of those open a camera's window.
- **UDP segmentation** joins only packets of one size for one guest. Under a third are full, and a pod's go to different relays. It would save the sending thread a seventh at best, and the loop nothing.

None of the three was built.

## What was built

No change alters a rule. A simulated call of that office gives the same figures to the last digit, before and after.

- **A packet has one allocation, where it had seven.** The bundle is written in the buffer that SCTP keeps. The packet and its record are made in two buffers that stay in the cache, and what comes in is opened in one.
- **Queues are rings,** and a fragment in flight is one line of the cache. Guests and connections are found in arrays of ids, not in trees whose every node is a miss.
- **A batch's connections, keys and fragments are fetched together,** as members' links already were.
- **A packet no longer asks every connection** whether more is waiting.
- **A pod's relays are tried in the order of their cost,** so the search ends after a few.
- **Checks keep their HMAC context.** OpenSSL's search for it by name was 1% of an office.

## What it gains

The machine was busy, and the same build took 0.30 to 0.47 of a core from one run to the next. The sending thread does the same work in every build, so the last column divides by it.

| | the loop, cores | the sending thread | their ratio |
| --- | --- | --- | --- |
| before | 0.47, 0.39, 0.35, 0.30 | 0.17, 0.15, 0.14, 0.13 | 2.7, 2.5, 2.6, 2.3 |
| the first four changes | 0.28, 0.34 | 0.15, 0.17 | 1.9, 2.0 |
| all six | 0.31, 0.33 | 0.16, 0.15 | 1.9, 2.1 |
| with 96 MB of the heap on huge pages, not 8 | 0.33, 0.31 | 0.18, 0.15 | 1.8, 2.0 |

The second and third runs of the old code also counted its packets, which flatters the gain a little. The last two changes do not show through the noise, nor do the huge pages, which were not kept.

These are three runs each in turn of `host.py`, with the whole call on four cores of a machine whose load was over 45. Both builds played only 84 to 93% of frames there.

| | the loop, cores | the other threads | their ratio |
| --- | --- | --- | --- |
| before | 0.414, 0.359, 0.368 | 0.125, 0.115, 0.114 | 3.3, 3.1, 3.2 |
| all six | 0.353, 0.334, 0.308 | 0.133, 0.140, 0.113 | 2.7, 2.4, 2.7 |

## What we guessed wrong

- **That the transport was most of it.** Our first reading of the profile lost two samples in five to a bad stack, and most of those were pods, forwarding, the log and news. Halving the transport could only ever give an eighth.

## What stands in the way

- **The transport on a thread of its own** would take about two fifths off the loop, by the table. But a host paces each packet by its uplink's queue, and hands the transport only a millisecond's worth. And the socket is shared with members, so a guest's camera would wait for one more turn. We judged that too dear for a gain that still misses the goal.
- **A third needs guests sharded with their pods and bundles,** which is three fifths of the loop. Those read the meeting's state as they go, so each shard would need its own copy.
- **A pod's tag hashes the whole record for each copy.** Hashing it once would save 1%, and changes the wire.

## A member

Nothing was changed for members, and [their goals](datagrams.md) stay missed. In `bench/cost/forty-cameras.toml` on a busy machine, a node sent 2,950 datagrams a second and took 0.114 of a core:
sending 15%, receiving 5, waking 11, checking frames 12, the rest of a symbol's way 14, timers 10, its client 8, and links 4.
The largest item of our own is a signature's inversion, at 2.3%. Comparing only *y* would spare it, but would accept signatures that guests' browsers refuse.
