# The promises, checked at c352d88

Every node was its own process, and what the clients sent and got was held against [the list](../promises/LIST.md). No part was run again to make it pass. Later commits were not checked here.

The **first check** is `promises/all 32101 32102 32103`, with the list, probes, seeded runs and outside cases as they were first written, for b8965d0. The audit is that of c352d88. Its last line was:

    68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P30

The **added checks** are the 25 newer probes of `promises/probes.py`, and `promises/check.py --seed 32104 --power-cuts`. They also broke P3, P13 and P39.
No run lost confirmed data, or played a frame that was wrong or out of order. Only `lopsided-blind` allowed late frames. One `tidemesh attendance` gave a part as the whole.

## The parts

| part | outcome | did its timing count? |
| --- | --- | --- |
| self-test | held: 44 judges, none judged wrongly | it has none |
| the first 22 probes | all held | they have none |
| seed 32101 | `mass-join`, `recovery`, `recovery-pair` and `join` broke. 99.869% of covered frames were on time. | yes |
| seed 32102 | `mass-join`, `recovery` and `recovery-pair` broke. 99.829% were on time. | yes |
| seed 32103 | `mass-join`, `recovery`, `recovery-pair` and `join` broke. 99.844% were on time. | yes |
| the audit | 33 held. `on-time`, `recovery`, `full-rate` and `mixes` broke. 99.799% were on time. | yes, just: its own lag was the 10 ms that are allowed |
| the chaired audit | 15 held, and its 2 judges of timing gave no evidence. | no: 19 ms |
| outside | 11 of 14 held. `faults`, `cold` and `thin-bursty` broke. | yes, though in those three 10 to 21% of the processors' time was stolen |
| the 25 newer probes | 24 held. `lopsided-blind` broke. | they do not measure their own lag |
| seed 32104, with power cuts | `old-disk-answers` and `members` broke. The other judges of data and answers held, but `order-kept` and `leave` had no evidence. | no: 21 ms |

The first check had eight cores set aside for it, on a machine that was otherwise busy. The added checks shared theirs with other work.

## The breaches

The known issues are those of [the README](../README.md#known-issues) as it was at c352d88.

- **P13, a wrong answer.** In seed 32104 a node that had restarted from an old folder gave the attendance with exit 0, and without the visit of the host, who had been there for 33 s. **No known issue covers it.**
  The old folder was not the cause: nobody but the host had that visit until about 43 s. In seed 32101 it took 54 s, but nobody was asked in that time. In the other two it took under 4 s. It did arrive each time; had the host lost its disk first, it would have been lost.
  A traced run, in which it took 28 s, showed why. The host writes its visit while alone, so only a comparison can spread it. The crowd's visits fill its outbox's lane for history, which on a thin line drains at under 1 kB/s, and most steps of a comparison are dropped.
  The others keep asking, since the host claims more, and its answers go ahead of that lane. It is what is left of [a visit that never spread](bug-visit-never-spreads.md).
- **P39, a wrong answer by its judge.** In seed 32104, after 29 had joined at once, one node lacked three members until 10.6 s, which is 0.1 s more than is allowed. All others had everybody by 4.3 s. **No known issue covers it.**
  Its cause was not found. The cores were overloaded, but that node answered its client throughout. The record does not show whether it called its list partial.
- **P3, a wrong answer.** On lopsided paths with wrong wall clocks, 367 of 440 and 362 of 362 frames might be played late, by up to 33 and 68 ms.
  `promises/probes.py lopsided-blind` shows it, and `known.lopsided-and-wrong-clocks` covers it.
- **P5 and P17, timing.** When 29 join at once through a thin host, some viewers miss frames after the 3 s that are allowed: 50 of 341 pairs, 49 of 347 and 21 of 345.
  The worst picture missed 26 of 391 frames. Of those 120 pairs, 17 still missed a frame after 5.5 s. In the audit, 2 of 363 pairs played 95.8 and 97.5%, both at the host, whose misses were nearly all in the first 5 s.
  `known.outages/thin-host` covers it.
- **P6 and P16, timing.** In seed 32101, when 12 started at once with empty folders, one of them, a phone, missed 8 frames of a camera up to 4 s after its start. The line of `known.outages/thin-host` covers it.
- **P6 and P16, timing.** In seed 32103, after everybody had restarted, `recovery` failed 35 of 868 checks, `recovery-pair` 36 of 3,579 and `join` 72 of 843. The worst pair missed 16 of 55 frames.
  `known.limits/blackout` covers it, though the last misses came 5.9 s after the restart, and its line says 5.
- **P6, timing.** In seed 32102, 2 to 3.3 s after the two busiest relays were cut one way, two viewers missed 8 and 7 of a camera's 60 frames, and `recovery` failed 5 of 1,133 checks. **No known issue covers it.**
  It was seen at b8965d0 too. Its cause was not traced.
- **P6 and P30, timing.** In the audit a phone played 464 of 480 frames, 5 s after a slow relay had turned quick again. Ten seconds later nobody was seen to send it mixes; twelve after that it had three guardians. It now has [an entry and tests](bug-phone-without-guardians.md).
  It missed next to nothing while unguarded. The audit counts only mixes of 14 frames or more, so it may have overlooked some.
- **P20, timing.** In the audit, with two relays capped at 600 kbit/s, seven cameras had mean targets of 349 to 352 kbit/s, not 400. `known.limits/thin-relays` covers it.
- **P5, timing.** In the outside case `faults`, one camera fell to 192 kbit/s when three cut-off relays came back, and was at 400 again within 8 s. Its mean was 386, against 390. No pair played under 99.8%.
  **No known issue is shown to cover it.** It may be `known.rush-of-repairs`, but the record does not show what cut it.
- **P8, timing.** In the outside case `thin-bursty`, with no change at all, one of ten cameras was 21% from its mean after the first 10 s, where 5% are allowed.
  `known.thin-bursty` covers it. But its line says that this has not been seen since rates were made to rest, which is no longer true.
- **`cold`, timing, in no row.** It played 96.32% of its first 30 s, against 98%: 43% in the first 2 s, and 100% from then on. `known.limits/cold-start` covers it.

These failed where timing did not count, so they are in no row:

- In seed 32104, `on-time` failed 307 of 360, `phones` 50 of 56, `recovery` 421 of 943, `recovery-pair` 361 of 3,943, `join` 119 of 731, `mass-join` 309 of 343, `steady` 6 of 38, `swing` 2 of 8 and `full-rate` 18 of 30. Its cores were overloaded.

## Earlier runs

| commit | seeds | what ran | outcome |
| --- | --- | --- | --- |
| 3cbffca | 15151 to 15153 | the first check | `67 held, 18 with no evidence, 6 broken: P5 P8 P11 P17 P20 P33`. The added checks, with seed 15154, also broke P3. It found [a dip with no fault](bug-faultless-dip.md). |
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
| P5 | A receiver whose surviving paths have the capacity plays 98% of a source's frames on time. | BROKEN: `mass-join`, `on-time`, `faults` | no evidence |
| P6 | Within 2 s of a relay failing, that receiver is back to 98% of that source. | BROKEN: `recovery-pair`, `recovery` | no evidence |
| P7 | Within 10 s of a change, no peer's upload exceeds its cap. | held | no evidence |
| P8 | Within 10 s of a change, source rates stop drifting. | BROKEN: `drift` | no evidence |
| P9 | Goodput does not collapse when many sources cross shared relays. | held | no evidence |
| P10 | With 2% loss and slow peers, the tail of delay stays within the deadline. | held | no evidence |
| P11 | Against congested relays, rates settle and do not swing. | held | no evidence |
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held | held |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. | held | BROKEN: `old-disk-answers` |
| P14 | Data that was confirmed as saved is never lost. | held | held |
| P15 | All this holds for 600 people in 12 regions with 40 cameras at 400 kbit/s, and for 1,000 in short runs. | no evidence | no evidence |
| P16 | A node that starts or restarts, from any folder, plays and is played from 3 s on. | BROKEN: `join` | no evidence |
| P17 | So too when many join at once, through a host with little upload. | BROKEN: `mass-join` | no evidence |
| P18 | No second exceeds the cap, from 1 s after the node is told. Every byte counts. | held | no evidence |
| P19 | A line that shrinks untold is respected within 10 s. | held | no evidence |
| P20 | With enough upload in the meeting, a camera's target is its ceiling. | BROKEN: `full-rate` | no evidence |
| P21 | A camera is stopped (target 0) only while there is no room for it, or no place. | held | no evidence |
| P22 | A target is 0, or between the camera's floor and its ceiling. | held | held |
| P23 | When upload runs short, all cameras are cut within about a second, and equally. | held | no evidence |
| P24 | A change of tile size never stops the picture. | held | no evidence |
| P25 | With no flags a node measures its line, and keeps within it. | held | no evidence |
| P26 | Other traffic on a member's line harms nobody else, and that member's camera goes on. | held | no evidence |
| P27 | People in one office share one copy of each stream, with no setup. | held | no evidence |
| P28 | Stalling lines, a longer path or a small MTU cut no rates. | held | no evidence |
| P29 | A node that is short of processor time offers less, and others relay in its place. | held | no evidence |
| P30 | A viewer with no time to ask again is protected, also when its guardians fail. | BROKEN: `mixes` | no evidence |
| P31 | A short downlink is thinned, then given thumbnails, then shed. Speech goes on. | no evidence | held |
| P32 | About 1.2 Mbit/s of uplink carries a camera at 400 kbit/s. | no evidence | held |
| P33 | Members behind home routers need only that UDP gets out. | held | held |
| P34 | A node does not crash, and its memory is bounded. | held | held |
| P35 | A node that runs keeps answering. | held | held |
| P36 | `leave` and Ctrl-C stop the node, with exit 0. | held | no evidence |
| P37 | The meeting goes on without its host, and any member can invite. | held | no evidence |
| P38 | A node keeps its identity as long as it keeps its folder. | held | held |
| P39 | The list of people has all who are there. The dead go, and the sides of a partition meet again. | held | BROKEN: `members` |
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
