# The promises, checked at 9466a86

Every node was its own process, and what the clients sent and got was held against [the list](../promises/LIST.md). No part was run again to make it pass.

The **first check** is `promises/all 7321 7322 7323`, with the programs and the list as they were first written, for b8965d0. Its last line was:

    69 held, 16 with no evidence, 6 broken: P5 P8 P17 P20 P36 P68

The **added checks** are the 25 newer probes of `promises/probes.py`, and `promises/check.py --seed 8642 --power-cuts`. They also broke P3, P6, P10, P16, P30 and P31.
No run lost confirmed data, or played a frame that was wrong or out of order. Only `lopsided-blind` allowed late frames.

## The parts

| part | outcome |
| --- | --- |
| self-test | held: 44 judges, none judged wrongly |
| the first 22 probes | all held |
| seed 7321 | `mass-join` broke, for 18 of 345 pairs. 99.937% of covered frames were on time. |
| seed 7322 | `mass-join` broke, for 5 of 342 pairs. 99.953% were on time. |
| seed 7323 | `mass-join` broke, for 60 of 350 pairs. 99.784% were on time. |
| the audit | 33 of 37 held. `publish-answered`, `leave`, `on-time` and `full-rate` broke. |
| the chaired audit | 16 of 17 held. `publish-answered` broke. |
| outside | 12 of 14 held. `thin-bursty` and `cold` broke. |
| the 25 newer probes | 23 held. `lopsided-blind` and `thin-downlink` broke. |
| seed 8642, with power cuts | Every judge of data and answers that had evidence held. Seven judges of timing broke. |

Timing counted in every part. The first check had cores set aside for it. The added checks shared theirs with other work.

## The breaches

- **P68, a wrong answer, new since b8965d0.** Frames that a node refused while it was catching up used up their numbers. So a new stream's first accepted frame was numbered up to 119, not 0,
  and one stream jumped by 139 after a freeze. All 43 jumps equal the refusals before them. `audit/audit.py --chaired` shows it.
- **P36, a changed answer, new since b8965d0.** Ctrl-C on a node with a full disk gave exit 1, with a line that said that it could not save. That was meant, but the promise says exit 0. `audit/audit.py` shows it.
- **P31, timing, new since b8965d0.** A viewer with four cameras on a shaped downlink of 700 kbit/s played 62 to 89 of every 100 frames of speech, for all of the 48 s that were watched.
  It took shed cameras back every few seconds. With 1f19e39 taken out it played 100, but for one dip, and the probe held. `promises/probes.py thin-downlink` shows it.
- **P5 and P17, timing.** When 29 join at once through a thin host, some viewers miss frames after the 3 s that are allowed. The last first frame came at 3.8, 3.3 and 4.0 s.
  The worst pair, at a phone, missed 49 of 225. `promises/check.py --seed 7323 --judges mass-join` shows it.
- **P5, timing.** In the audit, 3 of 363 pairs played under 98%: 545 of 565, and at one phone 4,091 of 4,182 and 4,060 of 4,145. Many of their misses were in the first 6 s.
- **P8, timing.** On thin lines whose shaper lets bursts through, 4 of 10 cameras drifted by over 5%, and one by 19%. `promises/outside/check.py build/tidemesh thin-bursty` shows it.
- **P20, capacity.** With two relays capped at 600 kbit/s, all eight cameras had mean targets of 365 to 370 kbit/s, not 400. `audit/audit.py` shows it.
- **`cold`, timing, in no row.** It played 95.41% of its first 30 s, against 98%. It played 31% in the first 2 s, which docs/promises.md does not score, and 100% from 4 s on.
- **P3, a wrong answer, known.** On lopsided paths with wrong wall clocks, 367 of 444 and 378 of 378 frames might be played late, by up to 33 and 68 ms.
  `promises/probes.py lopsided-blind` shows it, and [docs/promises.md](../docs/promises.md#what-the-deadline-rests-on) says why.
- **P5, P6, P8, P10, P16, P17 and P30 in seed 8642, timing.** `on-time` failed 6 of 376, `phones` 3 of 52, `recovery` 97 of 1,032, `recovery-pair` 42 of 4,484, `join` 5 of 836, `mass-join` 126 of 347 and `steady` 3 of 24.
  The likely cause is the busy machine. Nearly all came in the first 100 s, when the 99th percentile of the time to answer a publish was 11 to 42 ms; it was 1 to 2 ms at the opening of seed 7321.
  That is not proved: the harness's own lag was 9 ms, within its limit, so the run counts.

## After the mends

250c191 and 1753260 were made for P31, P36 and P68. At c5ca04c, `thin-downlink` held, and so did `publish-answered` in one chaired audit, whose timing did not count. The mend of P36 was not checked here. The whole check was not run again.

## The rows

| no. | promise | first check | added checks |
| --- | --- | --- | --- |
| P1 | Every frame that is played is byte-identical to what its source sent. Nothing is guessed. | held | held |
| P2 | Each source's frames are played in send order, and none twice, across restarts too. | held | held |
| P3 | No frame is played after its 150 ms deadline. Ever. | held | BROKEN: `lopsided-blind` |
| P4 | A frame that is dropped is counted as missed. | held | held |
| P5 | A receiver whose surviving paths have the capacity plays 98% of a source's frames on time. | BROKEN: `mass-join`, `on-time` | BROKEN: `on-time`, `mass-join` |
| P6 | Within 2 s of a relay failing, that receiver is back to 98% of that source. | held | BROKEN: `recovery-pair`, `recovery` |
| P7 | Within 10 s of a change, no peer's upload exceeds its cap. | held | held |
| P8 | Within 10 s of a change, source rates stop drifting. | BROKEN: `drift` | BROKEN: `steady` |
| P9 | Goodput does not collapse when many sources cross shared relays. | held | held |
| P10 | With 2% loss and slow peers, the tail of delay stays within the deadline. | held | BROKEN: `phones` |
| P11 | Against congested relays, rates settle and do not swing. | held | held |
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held | held |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. | held | held |
| P14 | Data that was confirmed as saved is never lost. | held | held |
| P15 | All this holds for 600 people in 12 regions with 40 cameras at 400 kbit/s, and for 1,000 in short runs. | no evidence | no evidence |
| P16 | A node that starts or restarts, from any folder, plays and is played from 3 s on. | held | BROKEN: `join` |
| P17 | So too when many join at once, through a host with little upload. | BROKEN: `mass-join` | BROKEN: `mass-join` |
| P18 | No second exceeds the cap, from 1 s after the node is told. Every byte counts. | held | held |
| P19 | A line that shrinks untold is respected within 10 s. | held | no evidence |
| P20 | With enough upload in the meeting, a camera's target is its ceiling. | BROKEN: `full-rate` | held |
| P21 | A camera is stopped (target 0) only while there is no room for it, or no place. | held | held |
| P22 | A target is 0, or between the camera's floor and its ceiling. | held | held |
| P23 | When upload runs short, all cameras are cut within about a second, and equally. | held | no evidence |
| P24 | A change of tile size never stops the picture. | held | held |
| P25 | With no flags a node measures its line, and keeps within it. | held | no evidence |
| P26 | Other traffic on a member's line harms nobody else, and that member's camera goes on. | held | no evidence |
| P27 | People in one office share one copy of each stream, with no setup. | held | no evidence |
| P28 | Stalling lines, a longer path or a small MTU cut no rates. | held | no evidence |
| P29 | A node that is short of processor time offers less, and others relay in its place. | held | no evidence |
| P30 | A viewer with no time to ask again is protected, also when its guardians fail. | held | BROKEN: `phones` |
| P31 | A short downlink is thinned, then given thumbnails, then shed. Speech goes on. | no evidence | BROKEN: `thin-downlink` |
| P32 | About 1.2 Mbit/s of uplink carries a camera at 400 kbit/s. | no evidence | held |
| P33 | Members behind home routers need only that UDP gets out. | held | held |
| P34 | A node does not crash, and its memory is bounded. | held | held |
| P35 | A node that runs keeps answering. | held | held |
| P36 | `leave` and Ctrl-C stop the node, with exit 0. | BROKEN: `leave` | held |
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
| P68 | Each publish gets one answer, in order, and a new stream counts from 0. | BROKEN: `publish-answered` | held |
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
