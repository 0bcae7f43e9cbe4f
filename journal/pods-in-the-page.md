# Pods in the page

**Decision:** guests who tick a box in the lobby take part in [pods](../docs/pods.md), and the lab's guests do by default. [The first entry](pods.md) has the design, which had run only in the simulator.
**Neither goal is met:** 98% of a 720p camera in real browsers, or 97% of `few-hosts`. The first [was met later](harder-target.md#pods-in-real-browsers).

## The page

| question | chosen | passed over, and why |
| --- | --- | --- |
| Which thread? | A channel of its own, 5, which is handed to the decoder's worker, as each link's is. | Handing over channel 1 would have sent every guest's pings through the worker, and shut out Firefox before 144. On the main thread a long task of 80 ms is the 99th percentile of a hop. |
| How does a link learn its outside address? | Plain STUN, which a node answers only at an IP address that has sent it a check with the meeting's password. That also works for the open member that leads to a host behind a NAT. | Reading it from checks: a member that only passes checks on cannot tell whose they are, since browsers choose those names. Answering everybody: a stranger could find the port. |
| Who offers? | Both, and each writes the other's answer. ICE settles the roles. It worked at once in Chromium 156 and Firefox 153, in each pairing. | An offer and then an answer take one more trip through the host, and one more to STUN. |
| Where is the question? | Right after the name. | Among the devices it was out of sight, on a phone and at 720 lines alike. |
| Is it supported? | The worker says whether it has `RTCDataChannel`. | `structuredClone` of a channel throws in a Firefox that can hand one over. |
| SipHash | Ours stays: 25 lines, tested against libsodium's. | Debian has no libsodium for WebAssembly, and the page's tags are checked in C++. HighwayHash has one, and was not tried: it would be one more library for each system that we build for. |

The noble libraries took the place of our BLAKE2b, P-256 and Ed25519 arithmetic. The guests' page grew by 45 kB, to 1.26 MB.

## Real browsers
`web/isolated bench/pods.ts`: twelve Chromium and two Firefox guests, each behind a Linux NAT at 2% loss, watch a guest's 720p camera of 1.55 Mbit/s. Serving all directly takes 25.5 Mbit/s, and the host's cap is 14.
**Every run shared its 16 cores with builds and simulations,** at a load of 55 to 95 on 32 cores. All runs are here.

| % of frames played: mean, and the worst guest | calm | the 2 s after the busiest relay is killed | from then on |
| --- | --- | --- | --- |
| no consent | 22.7, 14.3 | 25.2, 14.8 | 21.7, 13.3 |
| pods, with the host as it first was | 96.2, 94.2 | 99.1, 96.7 | 98.1, 96.0 |
| pods, with the changes below | 69.9, 64.9 | 75.7, 68.9 | 88.1, 84.3 |
| the same, drawn small | 92.9, 89.6 | 95.1, 91.8 | 96.5, 93.7 |
| again | 86.5, 80.7 | 79.8, 75.8 | 91.8, 89.5 |
| again, with a cap of 18 | 86.3, 83.8 | 80.3, 72.1 | 88.8, 85.0 |
| no consent, with a cap of 100 | 99.8, 99.0 | 99.9, 98.4 | 99.8, 99.7 |

All 91 links were open in each run. No frame was late. None was wrong, but for 77 in the first run with pods, whose judge read what was sent before it read what was seen. That order is mended, and none has shown since.
Old and new hosts were not played in turn, so **the changes below may have made real browsers worse,** or the load may have.

The last row shows that a busy machine is no excuse: direct lines bear it, and pods do not. Misses fall evenly among key frames and others, and mostly on one to three guests at a time.

### Jitter is what pods cannot bear
The host reckons when a copy is due from least round trips, and 7 ms more. A starved browser is like a last mile with jitter, and the simulator shows the same fault with `jitter_ms`. Copies then pass for lost, links rest, and viewers who seem to have time for repair have none.

A patch had each host learn how late its copies are. It adds 70 µs for each that is overdue, and takes off 5 for each that is not. It waits that much longer before it repairs, and gives spares to those with under twice that to spare.

| % on time, simulated, in that meeting; seeds 1 and 2 | no jitter | 2.5 ms | 4 ms | 6 ms |
| --- | --- | --- | --- | --- |
| today | 99.9, 99.9 | 98.2, 99.0 | 94.3, 95.0 | 73.1, 72.5 |
| with the patch | 99.8, 100.0 | 99.8, 99.3 | 99.8, 98.6 | 99.0, 99.2 |

Its constants were chosen on those seeds. In a meeting of 262 it cost 2% more upload. Counting the lateness once, and not twice, gave 96 to 97% at 4 ms. Repairing sooner, our first guess, gave 91%.
It is in the build now, but **has not been measured in real browsers.**

## The host
Simulated. Each row is one change, on the small meetings of `tests/sim/pods_test.cpp` or on a quarter of `few-hosts`.

| change | before | after |
| --- | --- | --- |
| A viewer gets spares if *its copy* is due too late for repair, not by a guess at the detour. Three to seven symbols get two spares, not one or two. Relays that leave time are preferred. | 0.57 of what a pod watches, on the wire; 99.47% on time | 0.46; 99.71%. Where relays were full, as with 34 cameras among 150 laptops, it gained nothing. |
| that preference alone | 109 Mbit/s | 102 |
| A relay's share is halved when its copies miss while a queue stands on its line. Twelve laptops have 1.5 Mbit/s, and offer 4.5. | 87.7% on time | 99.9% |
| A guest whose receipts stop is no relay, and repair beyond 15% of all copies waits. Four tabs of 26 die; eight seeds. | freezes of 0.12 to 0.84 s | 0.12 to 0.17 s |

A relay on a thin line can still overrun it before its share is cut: earlier forms of that rule did so by 3% for a second, in about one run of eight.

The last row solves the first entry's riddle of the burst five seconds after a tab dies. It comes when the host gives the connection up, and most likely begins with the notices that then go to every guest, in a queue that pods do not see. All copies are overdue, their repair lengthens the queue, and every link rests.

### What failed
- **Halving a relay's share for misses alone.** It mended thin lines, and took `few-hosts` from 95% of pairs to 53%. When cameras start, copies miss for many reasons, and relays have no upload to spare: they use about three quarters of what they allow.
- **Reckoning a pod's cost exactly.** It had a margin of 1.3, which counted headers twice. With none, hardly a tile was shed, but hosts ran at 90 to 95% of their lines after the failure, and lost 5% of speech. The margin is now 1.15, which was chosen on the small meetings.

## `few-hosts`
Simulated, with **every guest consenting:** 630 laptops relay, 120 phones receive, and 220 behind symmetric NATs cannot be linked. No smaller share has been played at this size.

| % of pairs | before the failure | from 2 s after it |
| --- | --- | --- |
| seed 1, the host as it first was | 95.6 | 84.5 |
| with no margin | 83.3 | 83.3 |
| with the changes above and no margin | 95.9 | 55.5 |
| seed 101, which nothing was tuned on, as it is now | 87.0 | 65.6 |

The first entry had 95.7 and 75.9 for seed 101, on older code whose cameras began at their full rate. So **no gain is shown at this size.** Single runs differ by more than these changes do. All are from before the hosts' lazy dispatch. Where the hosts' 2,075 Mbit/s went before the failure, in the third row:

| to members | to guests in no pod | orders | their spares | lone viewers | no relay in time | repair | pods' headers and mixes | probes | small packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 456 | 275 | 172 | 78 | 99 | 69 | 22 | 134 | 67 | 49 |

### What stands in the way
- **Pods are under two fifths of what hosts send.** Members' own overlay and guests behind symmetric NATs are half. So hosts are at 70% of their lines on average, and a town that loses one has no room.
- **Linking a guest into its standby's pod was not built.** A standby does not know who the guest is, so it would show addresses to somebody who may not be admitted. Nor is linking the delay: tiles stayed shed for 10 s and more, when nearly all newcomers had long been in pods.
- **Grouping by town or by large tile was not built.** Nearly every host has just one pod, so there is nothing to group within it. Lone viewers are 7% of what hosts send. Choosing *hosts* by large tile could save part of that, and of the overlay, but the spotlight changes that tile every 10 s.

## Chaos and real processes
`chaos --guests --seed 7100 --count 24`, with relays, forgers and swallowers: no frame was wrong or late, nothing crashed, and one guest was dark. Fourteen broke a promise of service. With `--consent 0`, nine of those break one too, **three do not,** and two were not checked. Pods had more frames on time in five of the fourteen, and fewer in seven, by up to 4 points.
So in such small meetings pods gain nothing on the whole, and beginning at 35% of a host's room may be too soon.

`tests/run/pods.toml`, on real processes, serves none of its pairs with `--consent 0` and all with pods.
