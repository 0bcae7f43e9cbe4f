# Teaching the lab real lines

Every agreed scenario gives each node a private, quiet line and tells it the rate. On kernel networks, with real shapers, NATs and TCP, the same daemon failed 9 to 11
of 14 cases, and the lab could show none of them. So the lab learnt sites, token buckets, MTUs, Wi-Fi stalls, hiccups, slow encoders and file transfers
([scenarios.md](../docs/scenarios.md)). The question was whether the models are true enough to develop against.

## The check

Each kernel case has a twin in `scenarios/lines/`. The daemon of d212eee played each twin once under `run --program`, and its node once in the simulator.

| case | kernel | `run` | `sim` |
| --- | --- | --- | --- |
| control | held | held | held |
| faults | held | held | held |
| office | 44-58 Mbit/s offered to a line of 10; late frames | 70% served; over the line for 47 s; 3,338 late | 83% served; 35 Mbit/s offered; 2,682 late |
| office-wide | the same | 78% served; over the line for 39 s; none late | 87% served; 46 s; 3,763 late |
| office-capped | 17 copies; 169 kbit/s; 6,098 late | 23 copies; 147 kbit/s; 15,228 late | 21 copies; 172 kbit/s; 17,965 late |
| office-viewers | held once, failed once | 99% served; over the line for 17 s | 96% served; 33 s |
| upload | the camera falls to 146 kbit/s | 304 over the run; starved pairs | 260; starved pairs |
| upload-bloated | held once, failed once | held, with the camera at 228 | missed, with the camera at 126 |
| download-first | 160 late | 119 late | 127 late |
| upload-first | 1,679 late | 737 late | none late; an unsteady camera |
| cold | 95.3% on time | **held** | **held** |
| thin-bursty | rates drift; 1.42 times the line offered | 86% served; 64 cap breaches | 74% served; 81 breaches |
| wifi | held | **a stalling camera falls to 223 kbit/s** | **270** |
| mtu | 88.8% on time | worst pair 88.2% | worst pair 88.2% |

Twelve agree. `cold` does not, because the lab's judge scores nothing in a node's first 3 s, which is when the kernel run lost its frames. `wifi` is harder
in the lab, whose expectation covers the rate of the cameras that stall. Its stalls also fall before the uplink's queue, as Wi-Fi's do, where the kernel
harness holds packets after it. The twins are not exact: the lab's peers start over 5 s, and its expectations leave out pairs that are not eligible.

## Choices

- **A transfer is simulated packet by packet**, in the same queue as the call's datagrams. A fluid model would be cheaper, but it is the sawtooth and the
  drops at its peak that fool an estimator. The flow has no events of its own: it catches up whenever a datagram reaches the queue, so both hosts get it for nothing.
  Its acknowledgements take no room on the other direction, which is kind to a thin uplink under a fat download.
- **A site is one task.** The simulator lets machines run ahead by the shortest delay between any two, about 4 ms. A LAN's 0.3 ms would have made thirteen times as many
  rounds for everybody. So a site's machines take their turns together, in the order of time, and the window is unchanged. Under `run`, the kernel steers a site's
  datagrams to one thread of the switch.
- **The LAN goes through the switch.** Letting site-mates use loopback directly would have been free, but cuts and stalls would have missed it.
- **Real lines have dice of their own**, in the cast and in `chaos --lines`. Old seeds draw as they did.
- **A line that a transfer fills counts in the floor in either direction.** That is the lenient reading, and was [later given up](bug-lenient-judge.md). A viewer whose uplink is full cannot ask for repair in time.

## Waking as the daemon does

Simulated nodes woke at most every millisecond. The daemon wakes for each datagram, or every 2.5 ms under load. Both now use `base/wake_rule.h`. On call-200, seed 1:

| | median, ms | worst receiver's p99, ms | on time | worst pair | upload | core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| every millisecond | 56.7 | 123.1 | 99.994% | 99.55% | 1.188 | 133 |
| as the daemon | 58.7 | 126.1 | 99.989% | 99.22% | 1.190 | 138 |

We expected fewer wake-ups to make the simulator quicker. They did not: its time goes on datagrams. The profile is flat, with the cipher first at 9%, and we found no cheap gain.
