# The promises, checked at 3cbffca

Every node was its own process, and what the clients sent and got was held against [the list](../promises/LIST.md). No part was run again to make it pass. Later commits were not checked here.

The **first check** is `promises/all 15151 15152 15153`, with the list, probes, seeded runs and outside cases as they were first written, for b8965d0. The audit is that of 3cbffca. Its last line was:

    67 held, 18 with no evidence, 6 broken: P5 P8 P11 P17 P20 P33

The **added checks** are the 25 newer probes of `promises/probes.py`, and `promises/check.py --seed 15154 --power-cuts`. They also broke P3.
No run lost confirmed data, or played a frame that was wrong or out of order. Only `lopsided-blind` allowed late frames.

## The parts

| part | outcome | did its timing count? |
| --- | --- | --- |
| self-test | held: 44 judges, none judged wrongly | it has none |
| the first 22 probes | all held | they have none |
| seed 15151 | `mass-join` broke. 99.895% of covered frames were on time. | yes |
| seed 15152 | `mass-join`, `steady`, `swing` and `full-rate` broke. 99.901% were on time. | yes |
| seed 15153 | `mass-join` broke. 99.820% were on time. | yes |
| the audit | 26 held, and its 11 judges of timing gave no evidence. | no: its own lag was 22 ms, and 10 are allowed |
| the chaired audit | 15 held, and its 2 judges of timing gave no evidence. | no: 16 ms |
| outside | 11 of 14 held. `control` and `cold` broke. `upload-first` kept its bounds, but gave no evidence. | yes, but for `upload-first`: 13 ms |
| the 25 newer probes | 24 held. `lopsided-blind` broke. | they do not measure their own lag |
| seed 15154, with power cuts | Every judge of data and answers that had evidence held. `order-kept`, `old-disk-accepts` and `leave` had none. | no: 13 ms |

The first check had eight cores set aside for it, on a machine that was otherwise full. The added checks shared theirs with other work.

## The breaches

The known issues are those of [the README](../README.md#known-issues).

- **P5 and P17, timing.** When 29 join at once through a thin host, some viewers miss frames after the 3 s that are allowed: 23 of 348 pairs, 17 of 351 and 80 of 338.
  The worst picture missed 26 of 392 frames, and the worst thumbnail 7 of 57. Most of those pairs missed nothing after 5 s, and most were not at phones.
  `known.outages/thin-host` covers it. Its line named only far phones, and was widened after this run.
- **P8 and P20, timing.** In seed 15152 a camera was cut to 162 kbit/s in that rush, with 3.3 times the upload that was needed. It crept to 206, rested, and went back to 400 at 12.9 s.
  The record does not show what cut it. No known issue covered it. The line of `known.outages/thin-host` now tells of it, but no test was written for it here.
- **P8 and P11, timing.** In seed 15152, with three relays capped at 600 kbit/s, a camera rested at 356 kbit/s and stepped to 400 after 14 s, not within 10. It was one step, which the judge of swings counts too.
  `known.limits/thin-relays` covers the low rate, and `known.limits/restless` the late move.
- **P5 and P33, timing.** In the outside case `control`, which has no faults, 20 of 290 pairs played under 98%, and the worst 97.6%. In all, 99.67% were on time, against 99.9%. The loss came in the last 3 s.
  No known issue covered it; it is now `known.faultless-dip`. Its cause was not found. The two worst pairs were of one camera, and each missed about 25 frames.
  A stall of the machine may have set it off: the harness's delay line was up to 20 ms late, with a p99.9 of 11.6 ms, and a client up to 40 ms.
  That is not proved. The case goes by its clients' p99.9, which was 5.9 ms, so it counts.
- **`cold`, timing, in no row.** It played 96.08% of its first 30 s, against 98%: 42% in the first 2 s, and 100% from 4 s on. `known.limits/cold-start` covers it.
- **P3, a wrong answer.** On lopsided paths with wrong wall clocks, 379 of 443 and 388 of 388 frames might be played late, by up to 33 and 68 ms.
  `promises/probes.py lopsided-blind` shows it, and `known.lopsided-and-wrong-clocks` covers it.

These failed where timing did not count, so they are in no row:

- In the audit, 2 of 363 pairs played 97.2 and 97.7%. With two relays capped, three cameras had mean targets of 376 to 379 kbit/s, as in `known.limits/thin-relays`.
- In seed 15154, `on-time` failed 154 of 364, `phones` 33 of 52, `recovery` 314 of 1,022, `recovery-pair` 370 of 4,380, `join` 249 of 773 and `mass-join` 86 of 348.
  Its cores were overloaded. The worst of `recovery` and `join` came just after everybody restarted, as in `known.limits/blackout`.

## Earlier runs

| commit | seeds | what ran | outcome |
| --- | --- | --- | --- |
| 9466a86 | 7321 to 7323 | the first check | `69 held, 16 with no evidence, 6 broken: P5 P8 P17 P20 P36 P68`. The added checks, with seed 8642, also broke P3, P6, P10, P16, P30 and P31. It found [numbers used up](bug-numbers-used-up.md), [Ctrl-C's exit 1](bug-ctrl-c-exits-one.md) and [flashing cameras](bug-flashing-cameras.md). |
| f7cdc83 | 8431 to 8433 | probes, seeded runs and audit only | `65 held, 20 with no evidence, 6 broken: P5 P6 P8 P11 P17 P20` |
| 00bffc7 | 9541 to 9543 | the same parts | `66 held, 20 with no evidence, 5 broken: P5 P6 P17 P20 P76`. P76 was an error in setting the check up. |
| 703b46f | 11101 to 11103 | with a tester's own checks, on a busy machine | 54 held, 14 with no evidence, 23 broken |

## The rows

| no. | promise | first check | added checks |
| --- | --- | --- | --- |
| P1 | Every frame that is played is byte-identical to what its source sent. Nothing is guessed. | held | held |
| P2 | Each source's frames are played in send order, and none twice, across restarts too. | held | held |
| P3 | No frame is played after its 150 ms deadline. Ever. | held | BROKEN: `lopsided-blind` |
| P4 | A frame that is dropped is counted as missed. | held | held |
| P5 | A receiver whose surviving paths have the capacity plays 98% of a source's frames on time. | BROKEN: `mass-join`, `control` | no evidence |
| P6 | Within 2 s of a relay failing, that receiver is back to 98% of that source. | held | no evidence |
| P7 | Within 10 s of a change, no peer's upload exceeds its cap. | held | no evidence |
| P8 | Within 10 s of a change, source rates stop drifting. | BROKEN: `steady` | no evidence |
| P9 | Goodput does not collapse when many sources cross shared relays. | held | no evidence |
| P10 | With 2% loss and slow peers, the tail of delay stays within the deadline. | held | no evidence |
| P11 | Against congested relays, rates settle and do not swing. | BROKEN: `swing` | no evidence |
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held | held |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. | held | held |
| P14 | Data that was confirmed as saved is never lost. | held | held |
| P15 | All this holds for 600 people in 12 regions with 40 cameras at 400 kbit/s, and for 1,000 in short runs. | no evidence | no evidence |
| P16 | A node that starts or restarts, from any folder, plays and is played from 3 s on. | held | no evidence |
| P17 | So too when many join at once, through a host with little upload. | BROKEN: `mass-join` | no evidence |
| P18 | No second exceeds the cap, from 1 s after the node is told. Every byte counts. | held | no evidence |
| P19 | A line that shrinks untold is respected within 10 s. | held | no evidence |
| P20 | With enough upload in the meeting, a camera's target is its ceiling. | BROKEN: `full-rate` | no evidence |
| P21 | A camera is stopped (target 0) only while there is no room for it, or no place. | held | no evidence |
| P22 | A target is 0, or between the camera's floor and its ceiling. | held | held |
| P23 | When upload runs short, all cameras are cut within about a second, and equally. | no evidence | no evidence |
| P24 | A change of tile size never stops the picture. | held | no evidence |
| P25 | With no flags a node measures its line, and keeps within it. | held | no evidence |
| P26 | Other traffic on a member's line harms nobody else, and that member's camera goes on. | held | no evidence |
| P27 | People in one office share one copy of each stream, with no setup. | held | no evidence |
| P28 | Stalling lines, a longer path or a small MTU cut no rates. | held | no evidence |
| P29 | A node that is short of processor time offers less, and others relay in its place. | no evidence | no evidence |
| P30 | A viewer with no time to ask again is protected, also when its guardians fail. | held | no evidence |
| P31 | A short downlink is thinned, then given thumbnails, then shed. Speech goes on. | no evidence | held |
| P32 | About 1.2 Mbit/s of uplink carries a camera at 400 kbit/s. | no evidence | held |
| P33 | Members behind home routers need only that UDP gets out. | BROKEN: `control` | held |
| P34 | A node does not crash, and its memory is bounded. | held | held |
| P35 | A node that runs keeps answering. | held | held |
| P36 | `leave` and Ctrl-C stop the node, with exit 0. | held | no evidence |
| P37 | The meeting goes on without its host, and any member can invite. | held | no evidence |
| P38 | A node keeps its identity as long as it keeps its folder. | held | held |
| P39 | The list of people has all who are there. The dead go, and the sides of a partition meet again. | held | held |
| P40 | A meeting lasts after everybody has stopped, with its link, chairs, orders, chat and attendance. | held | no evidence |
| P41 | A link with DNS names outlasts addresses. | no evidence | held |
| P42 | A damaged file or a full disk does not stop the call, and the node says so. | held | held |
| P43 | A torn or damaged record in the log is skipped, and costs nothing else. | held | no evidence |
| P44 | A power cut leaves each file old or new, and what was confirmed is on the disk. | no evidence | held |
| P45 | Exit codes are 0, 1 or 2, a failure prints one line, and one folder serves one node. | held | no evidence |
| P46 | Flags win over the config file. | held | no evidence |
| P47 | `netcheck` and port mapping tell, and mend, who can reach the node. | no evidence | held |
| P48 | `sent` means that three other members have it on their disks. | held | held |
| P49 | A `sent` message survives the loss of its sender and any two others. Latecomers get it. | held | held |
| P50 | `delivered` means that everybody present has saved it. | held | no evidence |
| P51 | A node keeps trying to send a message, across restarts and partitions too. | held | held |
| P52 | A message has its author's words and id, and is there once. | held | held |
| P53 | Everybody has the chat in one order, and a reply comes after what it answers. | held | held |
| P54 | The attendance has one row for each visit. | held | held |
| P55 | Its times are true: nobody who is there is shown as gone, and a crash shows within 30 s (90 s for a speaker). | held | held |
| P56 | Every node holds the same orders, and the later one wins, after a partition too. | held | held |
| P57 | An order that `tidemesh chair` reported as done survives a crash of the chair. | held | held |
| P58 | Nobody hears one who is muted, or sees a camera without a place, or gets anything from one who is shut out. | held | held |
| P59 | One who is removed, locked out or waiting gets no media, chat or list of members. | held | held |
| P60 | When the door is closed, those who are in stay in, and can come back after a crash. | held | held |
| P61 | A certificate lets its holder in, on later days too, and its name cannot be changed. | held | no evidence |
| P62 | After `new-link` the old link serves those who were in, and leads others to the waiting room. | held | held |
| P63 | Only chairs give orders, and only the organiser appoints. No chair can remove another. | held | no evidence |
| P64 | A dismissed chair's orders that stood are kept, and its later ones do not count. | held | held |
| P65 | The organiser's key can be backed up and handed over, and is not forgotten before that. | held | held |
| P66 | Cameras beyond the places wait in line, and a presenter always has a place. | held | no evidence |
| P67 | Hands are listed in the order raised, and a chair can lower them. | held | held |
| P68 | Each publish gets one answer, in order, and a new stream counts from 0. | held | held |
| P69 | A client gets only what it watches. | held | no evidence |
| P70 | A stalled client stalls nobody else, and is told what it missed. | held | no evidence |
| P71 | A bad request is refused in one line and changes nothing. A track has one publisher. | held | no evidence |
| P72 | The API's clock, deadline and status are true. | held | no evidence |
| P73 | A request for a key frame reaches the camera, and a client can watch its own node. | held | no evidence |
| P74 | With `publish` and `watch`, frames come out exactly as they went in. | held | no evidence |
| P75 | `watch` and the page never show a frame whose reference is missing. | no evidence | held |
| P76 | kill -9 costs a recording about a second. No file is replaced, and everybody sees who records. | held | no evidence |
| P77 | Without the invitation nobody can join, read or inject, and replays have no effect. | held | no evidence |
| P78 | A node is no amplifier: rubbish gets no reply, and a knock no more than itself. | held | no evidence |
| P79 | A recorded meeting cannot be read with an invitation or identity that is stolen later. | no evidence | no evidence |
| P80 | A member cannot forge, alter or replay another's frames, announcements or orders. | no evidence | no evidence |
| P81 | One member cannot cut cameras, swallow streams, flood others or fill the directory. | no evidence | no evidence |
| P82 | No honest member is blamed: nothing is counted as corrupt or bad, and nobody is shunned. | held | held |
| P83 | Only its user can read the state folder or reach the API. | held | no evidence |
| P84 | Logs hold no secrets. | held | no evidence |
| P85 | The page is on loopback, behind its token, Host and Origin. | held | no evidence |
| P86 | The page carries on when its node stops, freezes or restarts, and after a reload. | no evidence | no evidence |
| P87 | A missed part of a shared screen is blank, and never old. | no evidence | no evidence |
| P88 | A guest gets the four promises, and obeys the chairs, like anybody. | no evidence | no evidence |
| P89 | A guest whose host goes loses about a second. Guests take at most 70% of a host's upload. | no evidence | no evidence |
| P90 | A guest cannot use its host's node, and a host cannot forge frames to or from its guest. | no evidence | no evidence |
| P91 | The Windows and arm64 programs are full members, and the relay service restarts by itself. | no evidence | no evidence |
