# Guests that the lab does not flatter

**Decision:** the lab has one guest, above an interface that stands for a browser's `RTCPeerConnection`. Under it `sim` has a model of Chromium's SCTP, and `run` has ICE, OpenSSL's DTLS and usrsctp.
So a change to the guest is tried on both, and two SCTP stacks that share no code check each other.

## The problem
[Simulated guests](simulated-guests.md) sent through our own SCTP, which has no congestion window. They were told nothing of the meeting, used one NAT port for all their connections, and never came by TCP. `run` had none.
A guest who was turned away already counted as not served. But the judge counted only open members' upload for guests, so a shortage there excused them from promise 3. It now counts members behind cone NATs.

## A browser's window
usrsctp reads the system's clock, so the simulator needs a model. The share of 4 Mbit/s that is delivered, at 2% loss each way:

| round trip | 20 ms | 40 ms |
| --- | --- | --- |
| Chromium and Firefox, in an earlier trial between pages | 66-77% | 39-42% |
| the model as first written | 84% | 49% |
| with no growth during a recovery | 80% | 46% |
| **and 0.7 of a packet more each round trip, not 1** | 70% | 43% |

The 0.7 is fitted, not derived. In the trial the receiver was a browser, whose delayed acknowledgements may be the cause.

The model against usrsctp, sending 600 bytes every 16 ms at 2% loss, one run of 30 s each. Both deliver over 99.5%. Within 10 ms of the path's delay come 98.0% and 97.4% at a round trip of 50 ms, but 97.3% and **85.0%** at 80 ms.
So the simulator is still kinder to a far guest's camera than `run` is.

TCP is one ordered channel of our SCTP under CUBIC's window, since that finds losses as Linux does. It is within a fifth of Mathis's formula. It has not been compared with a kernel, and `run` has no TCP.

## What made real guests slow
Guests run on the lab's threads, and hand their datagrams to the switch without the kernel. `browser-small` has 75, and 25 nodes. Other work shared the machine in every run.

| change | cores | `lab_lag_ms` before | after |
| --- | --- | --- | --- |
| one certificate for each guest, and key exchanges offered in a browser's order (not measured apart) | 4 | 19 | 6 |
| usrsctp's packets under a shared lock, not one that lends priority | 32 | 339 | 2.9 |

OpenSSL's defaults there put P-384 first, which took over a tenth of all the work.

**We blamed the second on the busy machine, for three runs.** The profile showed almost no time in the lock, since the threads slept on it. What gave it away was that members' median delay was normal, and guests' was doubled.

The call now takes 6.4 cores: 0.14 for each node, and 2.9 for the lab. On four it collapses.

## `browser-small`, real and simulated
At ff3261fc with that lock mended. All three real runs were valid, and none had a wrong or late frame or broke a cap.

| seed | pairs served: real | simulated | on real processes |
| --- | --- | --- | --- |
| 42 | 83.4% | 90.3% | misses six expectations. The crash takes London's only open member, and guests there behind symmetric NATs lose tiles for good. Laptop guests' cameras serve 60% of their pairs. |
| 43 | 100% | 99.6% | meets every expectation, but one pair plays 97.5% |
| 44 | 96.2% | 96.7% | keeps every promise, but serves 95.9% after the crash, not 98% |

## Chaos
`chaos --guests`, on 300 fresh seeds each time. The rows differ in seeds as well as in code.

| commit | seeds from | wrong or late frames | a dark guest | over a cap | promise 3 or 4 broken |
| --- | --- | --- | --- | --- | --- |
| 8b8d7e5f | 8000 | 0 | 16 | 14 | 168 |
| ff3261fc | 9000 | 0 | 9 | 16 | 153 |

We traced nine of the first row's dark seeds:
- In four, the guest was 87 to 158 ms from its nearest host, and the whole round trip came off its deadline.
- In two, a guest on TCP never dialled again after it moved. That was the lab's fault.
- In one, a silence of a sparse stream seems to have sent the guest from a live host to a far one. In one, a member with upload to spare said that it had no room. One is unexplained.

The second row's are not traced: 9041, 9048, 9062, 9083, 9143, 9145, 9147, 9178 and 9216. The last two stay dark to the end.

**Hosts of guests on TCP break their caps,** in nine of the second row's seeds, by up to 19% when they first do. A node counts what it hands to the system, and not the system's acknowledgements and resends.
Charging an acknowledgement for each segment received took three seeds from 12, 9 and 10 breaches to 2, 3 and 3, and gave a fourth a new one, so it was not kept. The node would have to ask the system what it has sent.
In the other seven, a guest offers more than its own thin uplink carries.

## `browser-small` on real processes at 7d4a200d

On 12 cores, seeds 51 and 53 kept every promise and met every expectation, with 100 and 99.9% of pairs served. Seed 52 served 99.7%, left one cellular pair at 94.6%, and was not valid: the lab lagged 12 ms.
