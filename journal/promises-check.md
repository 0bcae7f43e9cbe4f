# The promises, checked at a85b432

Every node was its own process, and what the clients sent and got was held against [the list](../check/LIST.md). No part was run again to make it pass.

The **first check** is `promises/all 43102 43103 43104`, with the list, probes, seeded runs and outside cases as they were first written, for b8965d0. The audit is that of a85b432. Its last line was:

    68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P25

The **added checks** are the 25 newer probes of `promises/probes.py`, and `promises/check.py --seed 43105 --power-cuts`. They also broke P3.
No run lost confirmed data, or played a frame that was wrong or out of order. Only `lopsided-blind` allowed late frames. Every other breach is one of timing.

Two mends in `src/meeting` came later: dd9b04b and eaea301. So all 47 probes were also run at **1cb360e**, which has both. The seeded runs, the audits and the outside cases were not.

## The parts

| part | outcome | did its timing count? |
| --- | --- | --- |
| self-test | held: 44 judges, none judged wrongly | it has none |
| the first 22 probes | all held | they have none |
| seed 43102 | `mass-join` broke. 99.926% of covered frames were on time. | yes |
| seed 43103 | `mass-join`, `recovery`, `recovery-pair` and `join` broke. 99.750% were on time. | yes |
| seed 43104 | `mass-join`, `recovery` and `recovery-pair` broke. 99.732% were on time. | yes |
| the audit | 33 held. `on-time`, `steady`, `still` and `full-rate` broke. 99.836% were on time. | yes: its own lag was 7 ms, and 10 are allowed |
| the chaired audit | all 17 held. 99.945% were on time. | yes |
| outside | 12 of 14 held. `cold` and `thin-bursty` broke. | yes |
| the 25 newer probes | 24 held. `lopsided-blind` broke. | they do not measure their own lag |
| seed 43105, with power cuts | The judges of data and answers held, but `order-kept`, `old-disk-accepts` and `leave` had no evidence. | no: 14 ms |
| all 47 probes, at 1cb360e | 46 held. `lopsided-blind` broke. | they do not measure their own lag |

The first check had eight cores set aside for it, on a machine that was otherwise busy. The added checks and the probes at 1cb360e shared theirs with other work.

## The breaches

The known issues are those of [the README](../docs/known-issues.md) as it was at a85b432.

- **P3, a wrong answer.** On lopsided paths with wrong wall clocks, 393 of 444 and 379 of 379 frames might be played late, by up to 33 and 68 ms. At 1cb360e it was 390 of 444 and 388 of 388, by as much.
  `promises/probes.py lopsided-blind` shows it, and `known.lopsided-and-wrong-clocks` covers it.
- **P5 and P17, timing.** When 29 join at once through a thin host, some viewers miss frames after the 3 s that are allowed: 30 of 341 pairs, 88 of 346 and 71 of 341. At c352d88, with other seeds, it was 50, 49 and 21.
  The worst picture missed 55 of 391 frames. In each run, over 95% of what those pairs missed was sent in the first 5.5 s. In the audit, 2 of 363 pairs played 96.1 and 97.2%, both at the host, and 35 of their 38 misses were in the first 6 s.
  `known.outages/thin-host` covers it.
- **P6 and P16, timing.** In seed 43103, after everybody had restarted, `recovery` failed 17 of 1,194 checks, `recovery-pair` 9 of 5,326 and `join` 18 of 857. The worst pair missed 12 of 55 frames, and the last misses came 5.7 s after the restart.
  `known.limits/blackout` covers it.
- **P6, timing.** In seed 43104, 2.4 to 2.7 s after 12 nodes had restarted at once with empty folders, one viewer missed 9 of a camera's 60 frames. Neither of the two had restarted. Its cause was not traced.
  **No known issue is shown to cover it.** The nearest is `known.outages/thin-host`, whose line speaks only of the first seconds of those who join.
- **P20, timing.** In the audit, with two relays capped at 600 kbit/s, four cameras had mean targets of 374 to 380 kbit/s, not 400. `known.limits/thin-relays` covers it.
- **P8, timing.** In the same stretch, 10 to 16 s after those caps, three of eight cameras were over 5% from their mean. The worst ranged from 336 to 400 kbit/s. Six moved at all, which broke `still`.
  **No known issue is shown to cover it.** The line of `known.limits/thin-relays` admits low rates there, but not moving ones. It may be `known.limits/restless` or `known.rush-of-repairs`, but its cause was not traced.
- **P8, timing.** In the outside case `thin-bursty`, with no change at all, five of ten cameras were over 5% from their mean after the first 10 s, the worst by 20%. `known.thin-bursty` covers it.
- **P25, timing.** In the same case, 1 of 290 pairs played 97.7% in the last 15 s, against 98%. Over the whole run it played 98.7%, and no node sent over 79% of its line.
  **No known issue covers it.** The line of `known.thin-bursty` speaks only of drift. Its cause was not traced.
- **`cold`, timing, in no row.** It played 96.37% of its first 30 s, against 98%: 44% in the first 2 s, and 99% or more from then on. `known.limits/cold-start` covers it.

These failed where timing did not count, so they are in no row:

- In seed 43105, `on-time` failed 210 of 358, `phones` 35 of 52, `recovery` 216 of 969, `recovery-pair` 230 of 3,839, `join` 49 of 154, `mass-join` 207 of 345, `resize` 3 of 100, `steady` 1 of 21 and `swing` 1 of 7. Its cores were overloaded.

## Earlier runs

| commit | seeds | what ran | outcome |
| --- | --- | --- | --- |
| c352d88 | 32101 to 32103 | the first check | `68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P30`. The added checks, with seed 32104, also broke P3, P13 and P39. It found an attendance that lacked the host's visit, [a short list of members](bug-list-short-after-a-rush.md), a slow recovery from a cut one way, [a rate cut as a cut heals](bug-cut-as-a-cut-heals.md) and [a phone without guardians](bug-phone-without-guardians.md). |
| 3cbffca | 15151 to 15153 | the first check | `67 held, 18 with no evidence, 6 broken: P5 P8 P11 P17 P20 P33`. The added checks, with seed 15154, also broke P3. It found [a dip with no fault](bug-faultless-dip.md). |
| 9466a86 | 7321 to 7323 | the first check | `69 held, 16 with no evidence, 6 broken: P5 P8 P17 P20 P36 P68`. The added checks, with seed 8642, also broke P3, P6, P10, P16, P30 and P31. It found [numbers used up](bug-numbers-used-up.md), [Ctrl-C's exit 1](bug-ctrl-c-exits-one.md) and [flashing cameras](bug-flashing-cameras.md). |
| f7cdc83 | 8431 to 8433 | probes, seeded runs and audit only | `65 held, 20 with no evidence, 6 broken: P5 P6 P8 P11 P17 P20` |
| 00bffc7 | 9541 to 9543 | the same parts | `66 held, 20 with no evidence, 5 broken: P5 P6 P17 P20 P76`. P76 was an error in setting the check up. |
| 703b46f | 11101 to 11103 | with a tester's own checks, on a busy machine | 54 held, 14 with no evidence, 23 broken |

## The rows

| no. | promise | first check | added checks | probes at 1cb360e |
| --- | --- | --- | --- | --- |
| P1 | Every frame that is played is byte-identical to what its source sent. Nothing is guessed. | held | held | no evidence |
| P2 | Each source's frames are played in send order, and none twice, across restarts too. | held | held | no evidence |
| P3 | No frame is played after its 150 ms deadline. Ever. | held | BROKEN: `lopsided-blind` | BROKEN: `lopsided-blind` |
| P4 | A frame that is dropped is counted as missed. | held | held | no evidence |
| P5 | A receiver whose surviving paths have the capacity plays 98% of a source's frames on time. | BROKEN: `mass-join`, `on-time` | no evidence | no evidence |
| P6 | Within 2 s of a relay failing, that receiver is back to 98% of that source. | BROKEN: `recovery-pair`, `recovery` | no evidence | no evidence |
| P7 | Within 10 s of a change, no peer's upload exceeds its cap. | held | no evidence | no evidence |
| P8 | Within 10 s of a change, source rates stop drifting. | BROKEN: `steady`, `drift` | no evidence | no evidence |
| P9 | Goodput does not collapse when many sources cross shared relays. | held | no evidence | no evidence |
| P10 | With 2% loss and slow peers, the tail of delay stays within the deadline. | held | no evidence | no evidence |
| P11 | Against congested relays, rates settle and do not swing. | held | no evidence | no evidence |
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held | held | held |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. | held | held | held |
| P14 | Data that was confirmed as saved is never lost. | held | held | held |
| P15 | All this holds for 600 people in 12 regions with 40 cameras at 400 kbit/s, and for 1,000 in short runs. | no evidence | no evidence | no evidence |
| P16 | A node that starts or restarts, from any folder, plays and is played from 3 s on. | BROKEN: `join` | no evidence | no evidence |
| P17 | So too when many join at once, through a host with little upload. | BROKEN: `mass-join` | no evidence | no evidence |
| P18 | No second exceeds the cap, from 1 s after the node is told. Every byte counts. | held | no evidence | no evidence |
| P19 | A line that shrinks untold is respected within 10 s. | held | no evidence | no evidence |
| P20 | With enough upload in the meeting, a camera's target is its ceiling. | BROKEN: `full-rate` | no evidence | no evidence |
| P21 | A camera is stopped (target 0) only while there is no room for it, or no place. | held | no evidence | no evidence |
| P22 | A target is 0, or between the camera's floor and its ceiling. | held | held | no evidence |
| P23 | When upload runs short, all cameras are cut within about a second, and equally. | held | no evidence | no evidence |
| P24 | A change of tile size never stops the picture. | held | no evidence | no evidence |
| P25 | With no flags a node measures its line, and keeps within it. | BROKEN: `thin-bursty` | no evidence | no evidence |
| P26 | Other traffic on a member's line harms nobody else, and that member's camera goes on. | held | no evidence | no evidence |
| P27 | People in one office share one copy of each stream, with no setup. | held | no evidence | no evidence |
| P28 | Stalling lines, a longer path or a small MTU cut no rates. | held | no evidence | no evidence |
| P29 | A node that is short of processor time offers less, and others relay in its place. | held | no evidence | no evidence |
| P30 | A viewer with no time to ask again is protected, also when its guardians fail. | held | no evidence | no evidence |
| P31 | A short downlink is thinned, then given thumbnails, then shed. Speech goes on. | no evidence | held | held |
| P32 | About 1.2 Mbit/s of uplink carries a camera at 400 kbit/s. | no evidence | held | held |
| P33 | Members behind home routers need only that UDP gets out. | held | held | held |
| P34 | A node does not crash, and its memory is bounded. | held | held | no evidence |
| P35 | A node that runs keeps answering. | held | held | no evidence |
| P36 | `leave` and Ctrl-C stop the node, with exit 0. | held | no evidence | no evidence |
| P37 | The meeting goes on without its host, and any member can invite. | held | no evidence | held |
| P38 | A node keeps its identity as long as it keeps its folder. | held | held | held |
| P39 | The list of people has all who are there. The dead go, and the sides of a partition meet again. | held | held | no evidence |
| P40 | A meeting lasts after everybody has stopped, with its link, chairs, orders, chat and attendance. | held | no evidence | held |
| P41 | A link with DNS names outlasts addresses. | no evidence | held | held |
| P42 | A damaged file or a full disk does not stop the call, and the node says so. | held | held | held |
| P43 | A torn or damaged record in the log is skipped, and costs nothing else. | held | no evidence | held |
| P44 | A power cut leaves each file old or new, and what was confirmed is on the disk. | no evidence | held | held |
| P45 | Exit codes are 0, 1 or 2, a failure prints one line, and one folder serves one node. | held | no evidence | no evidence |
| P46 | Flags win over the config file. | held | no evidence | held |
| P47 | `netcheck` and port mapping tell, and mend, who can reach the node. | no evidence | held | held |
| P48 | `sent` means that three other members have it on their disks. | held | held | held |
| P49 | A `sent` message survives the loss of its sender and any two others. Latecomers get it. | held | held | no evidence |
| P50 | `delivered` means that everybody present has saved it. | held | no evidence | held |
| P51 | A node keeps trying to send a message, across restarts and partitions too. | held | held | no evidence |
| P52 | A message has its author's words and id, and is there once. | held | held | no evidence |
| P53 | Everybody has the chat in one order, and a reply comes after what it answers. | held | held | held |
| P54 | The attendance has one row for each visit. | held | held | no evidence |
| P55 | Its times are true: nobody who is there is shown as gone, and a crash shows within 30 s (90 s for a speaker). | held | held | held |
| P56 | Every node holds the same orders, and the later one wins, after a partition too. | held | held | held |
| P57 | An order that `tidemesh chair` reported as done survives a crash of the chair. | held | held | held |
| P58 | Nobody hears one who is muted, or sees a camera without a place, or gets anything from one who is shut out. | held | held | no evidence |
| P59 | One who is removed, locked out or waiting gets no media, chat or list of members. | held | held | held |
| P60 | When the door is closed, those who are in stay in, and can come back after a crash. | held | held | held |
| P61 | A certificate lets its holder in, on later days too, and its name cannot be changed. | held | no evidence | held |
| P62 | After `new-link` the old link serves those who were in, and leads others to the waiting room. | held | held | held |
| P63 | Only chairs give orders, and only the organiser appoints. No chair can remove another. | held | no evidence | held |
| P64 | A dismissed chair's orders that stood are kept, and its later ones do not count. | held | held | held |
| P65 | The organiser's key can be backed up and handed over, and is not forgotten before that. | held | held | held |
| P66 | Cameras beyond the places wait in line, and a presenter always has a place. | held | no evidence | held |
| P67 | Hands are listed in the order raised, and a chair can lower them. | held | held | held |
| P68 | Each publish gets one answer, in order, and a new stream counts from 0. | held | held | no evidence |
| P69 | A client gets only what it watches. | held | no evidence | no evidence |
| P70 | A stalled client stalls nobody else, and is told what it missed. | held | no evidence | no evidence |
| P71 | A bad request is refused in one line and changes nothing. A track has one publisher. | held | no evidence | no evidence |
| P72 | The API's clock, deadline and status are true. | held | no evidence | no evidence |
| P73 | A request for a key frame reaches the camera, and a client can watch its own node. | held | no evidence | held |
| P74 | With `publish` and `watch`, frames come out exactly as they went in. | held | no evidence | held |
| P75 | `watch` and the page never show a frame whose reference is missing. | no evidence | held | held |
| P76 | kill -9 costs a recording about a second. No file is replaced, and everybody sees who records. | held | no evidence | held |
| P77 | Without the invitation nobody can join, read or inject, and replays have no effect. | held | no evidence | no evidence |
| P78 | A node is no amplifier: rubbish gets no reply, and a knock no more than itself. | held | no evidence | no evidence |
| P79 | A recorded meeting cannot be read with an invitation or identity that is stolen later. | no evidence | no evidence | no evidence |
| P80 | A member cannot forge, alter or replay another's frames, announcements or orders. | no evidence | no evidence | no evidence |
| P81 | One member cannot cut cameras, swallow streams, flood others or fill the directory. | no evidence | no evidence | no evidence |
| P82 | No honest member is blamed: nothing is counted as corrupt or bad, and nobody is shunned. | held | held | no evidence |
| P83 | Only its user can read the state folder or reach the API. | held | no evidence | no evidence |
| P84 | Logs hold no secrets. | held | no evidence | no evidence |
| P85 | The page is on loopback, behind its token, Host and Origin. | held | no evidence | no evidence |
| P86 | The page carries on when its node stops, freezes or restarts, and after a reload. | no evidence | no evidence | no evidence |
| P87 | A missed part of a shared screen is blank, and never old. | no evidence | no evidence | no evidence |
| P88 | A guest gets the four promises, and obeys the chairs, like anybody. | no evidence | no evidence | no evidence |
| P89 | A guest whose host goes loses about a second. Guests take at most 70% of a host's upload. | no evidence | no evidence | no evidence |
| P90 | A guest cannot use its host's node, and a host cannot forge frames to or from its guest. | no evidence | no evidence | no evidence |
| P91 | The Windows and arm64 programs are full members, and the relay service restarts by itself. | no evidence | no evidence | no evidence |
