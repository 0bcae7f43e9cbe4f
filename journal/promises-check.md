# The promises, checked at 6b502a44 and 2e3eb6c8

Every node was its own process, and what the clients sent and got was held against [the list](../check/LIST.md), by somebody who wrote none of the product. No part was run again to make it pass, and every run is below.

All parts ran at **6b502a44**. Changes to the page followed, so all but the outside cases ran again at **2e3eb6c8**, on new seeds. The node's C++ is the same in both, so a row that broke in either is broken.

    6b502a44: 113 held, 21 with no evidence, 8 broken: P3 P5 P6 P8 P10 P16 P17 P30
    2e3eb6c8: 108 held, 24 with no evidence, 10 broken: P3 P5 P6 P8 P10 P11 P16 P17 P20 P30

No run lost a confirmed message, order, ballot, file, visit or caption, or played a frame that was wrong or out of order. One probe played frames late, as it is built to. The other breaches are of timing.

**Timing counts in every run.** Each story and outside case had six cores of its own, and the probes shared six more. The load of the machine's 32 cores was up to 34 in the first check, and about 5 in the second.

## The parts

| part | checks that failed | frames on time | the harness's lag, of 10 ms allowed |
| --- | --- | --- | --- |
| 6b502a44: seed 91201 | `mass-join` 21 of 347 | 99.876% | 2 |
| 6b502a44: seed 91202 | `mass-join` 38 of 348 | 99.890% | 2 |
| 6b502a44: seed 91203 | `mass-join` 28 of 345 | 99.902% | 2 |
| 6b502a44: seed 91201, with power cuts | `on-time` 1 of 365, `phones` 1 of 60, `recovery` 22 of 353, `recovery-pair` 16 of 1594, `join` 32 of 807, `mass-join` 51 of 347 | 99.677% | 6 |
| 6b502a44: the audit | `still` 6 of 40 | 99.919% | 2 |
| 6b502a44: the chaired audit | nothing broke | 99.888% | 1 |
| 6b502a44: 89 probes, seed 91201 | 88 held. `lopsided-blind` broke. | | |
| 6b502a44: 14 outside cases | 13 held. `cold` broke. | | within |
| 2e3eb6c8: seed 92203 | `recovery` 1 of 951, `mass-join` 59 of 339 | 99.842% | 1 |
| 2e3eb6c8: seed 92204 | `mass-join` 72 of 344 | 99.820% | 1 |
| 2e3eb6c8: seed 92205 | `recovery` 1 of 1001, `recovery-pair` 1 of 3977, `mass-join` 14 of 346 | 99.931% | 1 |
| 2e3eb6c8: seed 92203, with power cuts | `recovery` 21 of 353, `recovery-pair` 4 of 1598, `join` 8 of 818, `mass-join` 88 of 340 | 99.640% | 2 |
| 2e3eb6c8: the audit | `recovery` 7 of 2342, `recovery-pair` 5 of 10352, `steady` 8 of 40, `swing` 8 of 16, `full-rate` 6 of 64, `still` 8 of 40 | 99.895% | 1 |
| 2e3eb6c8: the chaired audit | `on-time` 2 of 461, `phones` 1 of 58 | 99.788% | 2 |
| 2e3eb6c8: 89 probes, seed 92203 | 88 held. `lopsided-blind` broke. | | |

In the storms, 96 and 84 files were confirmed, 261 and 257 ballots, and 91 and 78 captions. Of 195 downloads during the faults, 18 failed, and none was wrong.

## The breaches

None was traced, and none is mended.

- **P3.** On lopsided paths with wrong wall clocks, frames might be played up to 68 ms late. [No design can mend that](../docs/promises.md#what-the-deadline-rests-on).
- **A rush (P5, P17), in all eight seeded runs.** When 29 join at once, 4 to 26% of the checks of the first 16 s fail, mostly for misses from the fourth and fifth second. The worst missed 21%. In the second chaired audit, that left two pairs at 97.5 and 97.9%, one of them a phone's (P10, P30).
- **A blackout (P5, P6, P10, P16, P30), in both runs with power cuts and in seed 92203.** After everybody restarts, frames are missed for up to 2 s beyond the grace. The worst pair missed a third of them.
- **Recovery (P6).** In seed 92205 one pair missed 12 frames in 0.4 s of the episode `crowd`. In the second audit, after phones' guardians were killed, five pairs missed up to 10 frames of 60. The first audit did not show that.
- **Rates (P8, P11, P20), in both audits.** Over 10 s after the two busiest relays were capped, targets still moved: by 3% in the first, and from 327 to 400 kbit/s in the second.
- **`cold`.** When all start at once, 46% of the first 2 s are played, so the first 30 s have 96.3%, not 98%. No row of the list names this case.

## Found by hand, before the check

| fault | outcome |
| --- | --- |
| With no fault at all, a host on a thin line gave up its handover after 17 s, and a taker had 253 of 1,200 visits. The probe had let it finish only after a restart. | Mended in 3c0e6eb4. `slow-handover` |
| `leave` exited 0 without a word if its takers left midway. | Mended in 3c0e6eb4. |
| Among the choices ٢ and ١, a typed 1 was a vote for ٢. | Mended in a49daf96. `vote-words` |
| By reading: a caller's 2 would count for "3 trucks", if that was the second choice. | Mended in e56932f8. |
| A node that was alone with an old folder printed 1 line of 9 as the transcript, without a word. | It says so since 1d17138f. |
| Transcripts that bf8af86d saved are not read, and its caption entries pass for damage in the log. | Not mended. No release wrote them. |

**Not checked:** the rows that the list marks `none`, and the parts that it leaves out in brackets. No probe has more than one browser or one caller, or uses Firefox. No folder of 0.2.0 was opened.

## Earlier runs

The *first check* is the list, probes, seeded runs and outside cases as they were written for b8965d0. The *added checks* are 25 later probes and a run with power cuts.

| commit | seeds | what ran | outcome |
| --- | --- | --- | --- |
| b8c041c0 | 72101 | probes and power cuts, on an overloaded machine | `90 held, 40 with no evidence, 4 broken: P3 P82 P120 P121`. Transcripts lost lines. P109 and P110 held only with [a mend that was taken back](long-handover.md). |
| bb2afc90 | 71101 to 71103 | all parts, on an overloaded machine, so that timing counted in 2 of 21 runs | `94 held, 33 with no evidence, 7 broken: P3 P8 P27 P82 P109 P110 P121`. Transcripts lost lines, `attendance` passed 7,835 of 8,640 rows for the whole, honest nodes [counted bad messages](bug-symbol-taken-for-a-file.md) in four of seven stories, and `office-capped` got 297 kbit/s. The rows of both are in this file at bf8af86d. |
| a85b432 | 43102 to 43104 | the first check, on cores of its own | `68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P25`. The added checks also broke P3. Three misses were not traced: a pair at 97.7% in `thin-bursty`, rates that moved by a fifth after two relays were capped, and 9 frames missed after twelve others restarted. Its rows are in this file at bb2afc90. |
| c352d88 | 32101 to 32103 | the first check | `68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P30`. The added checks, with seed 32104, also broke P3, P13 and P39. It found an attendance that lacked the host's visit, [a short list of members](bug-list-short-after-a-rush.md), a slow recovery from a cut one way, [a rate cut as a cut heals](bug-cut-as-a-cut-heals.md) and [a phone without guardians](bug-phone-without-guardians.md). |
| 3cbffca | 15151 to 15153 | the first check | `67 held, 18 with no evidence, 6 broken: P5 P8 P11 P17 P20 P33`. The added checks, with seed 15154, also broke P3. It found [a dip with no fault](bug-faultless-dip.md). |
| 9466a86 | 7321 to 7323 | the first check | `69 held, 16 with no evidence, 6 broken: P5 P8 P17 P20 P36 P68`. The added checks, with seed 8642, also broke P3, P6, P10, P16, P30 and P31. It found [numbers used up](bug-numbers-used-up.md), [Ctrl-C's exit 1](bug-ctrl-c-exits-one.md) and [flashing cameras](bug-flashing-cameras.md). |
| f7cdc83 | 8431 to 8433 | probes, seeded runs and audit only | `65 held, 20 with no evidence, 6 broken: P5 P6 P8 P11 P17 P20` |
| 00bffc7 | 9541 to 9543 | the same parts | `66 held, 20 with no evidence, 5 broken: P5 P6 P17 P20 P76`. P76 was an error in setting the check up. |
| 703b46f | 11101 to 11103 | with a tester's own checks, on a busy machine | 54 held, 14 with no evidence, 23 broken |

## The rows

| no. | promise | all parts, at 6b502a44 | all but the outside cases, at 2e3eb6c8 |
| --- | --- | --- | --- |
| P1 | Every frame that is played is byte-identical to what its source sent. Nothing is guessed. | held | held |
| P2 | Each source's frames are played in send order, and none twice, across restarts too. | held | held |
| P3 | No frame is played after its 150 ms deadline. Ever. | BROKEN: `lopsided-blind` | BROKEN: `lopsided-blind` |
| P4 | A frame that is dropped is counted as missed. | held | held |
| P5 | A receiver whose surviving paths have the capacity plays 98% of a source's frames on time. | BROKEN: `on-time`, `mass-join` | BROKEN: `on-time`, `mass-join` |
| P6 | Within 2 s of a relay failing, that receiver is back to 98% of that source. | BROKEN: `recovery-pair`, `recovery` | BROKEN: `recovery-pair`, `recovery` |
| P7 | Within 10 s of a change, no peer's upload exceeds its cap. | held | held |
| P8 | Within 10 s of a change, source rates stop drifting. | BROKEN: `still` | BROKEN: `steady`, `still` |
| P9 | Goodput does not collapse when many sources cross shared relays. | held | held |
| P10 | With 2% loss and slow peers, the tail of delay stays within the deadline. | BROKEN: `phones` | BROKEN: `phones` |
| P11 | Against congested relays, rates settle and do not swing. | held | BROKEN: `swing` |
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held | held |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. | held | held |
| P14 | Data that was confirmed as saved is never lost. | held | held |
| P15 | All this holds for 600 people in 12 regions with 40 cameras at 400 kbit/s, and for 1,000 in short runs. | no evidence | no evidence |
| P16 | A node that starts or restarts, from any folder, plays and is played from 3 s on. | BROKEN: `join` | BROKEN: `join` |
| P17 | So too when many join at once, through a host with little upload. | BROKEN: `mass-join` | BROKEN: `mass-join` |
| P18 | No second exceeds the cap, from 1 s after the node is told. Every byte counts. | held | held |
| P19 | A line that shrinks untold is respected within 10 s. | held | held |
| P20 | With enough upload in the meeting, a camera's target is its ceiling. | held | BROKEN: `full-rate` |
| P21 | A camera is stopped (target 0) only while there is no room for it, or no place. | held | held |
| P22 | A target is 0, or between the camera's floor and its ceiling. | held | held |
| P23 | When upload runs short, all cameras are cut within about a second, and equally. | held | held |
| P24 | A change of tile size never stops the picture. | held | held |
| P25 | With no flags a node measures its line, and keeps within it. | held | no evidence |
| P26 | Other traffic on a member's line harms nobody else, and that member's camera goes on. | held | no evidence |
| P27 | People in one office share one copy of each stream, with no setup. | held | no evidence |
| P28 | Stalling lines, a longer path or a small MTU cut no rates. | held | held |
| P29 | A node that is short of processor time offers less, and others relay in its place. | held | held |
| P30 | A viewer with no time to ask again is protected, also when its guardians fail. | BROKEN: `phones` | BROKEN: `phones` |
| P31 | A short downlink is thinned, then given thumbnails, then shed. Speech goes on. | held | held |
| P32 | About 1.2 Mbit/s of uplink carries a camera at 400 kbit/s. | held | held |
| P33 | Members behind home routers need only that UDP gets out. | held | held |
| P34 | A node does not crash, and its memory is bounded. | held | held |
| P35 | A node that runs keeps answering. | held | held |
| P36 | `leave` and Ctrl-C stop the node, with exit 0. | held | held |
| P37 | The meeting goes on without its host, and any member can invite. | held | held |
| P38 | A node keeps its identity as long as it keeps its folder. | held | held |
| P39 | The list of people has all who are there. The dead go, and the sides of a partition meet again. | held | held |
| P40 | A meeting lasts after everybody has stopped, with its link, chairs, orders, chat and attendance. | held | held |
| P41 | A link with DNS names outlasts addresses. | held | held |
| P42 | A damaged file or a full disk does not stop the call, and the node says so. | held | held |
| P43 | A torn or damaged record in the log is skipped, and costs nothing else. | held | held |
| P44 | A power cut leaves each file old or new, and what was confirmed is on the disk. | held | held |
| P45 | Exit codes are 0, 1 or 2, a failure prints one line, and one folder serves one node. | held | held |
| P46 | Flags win over the config file. | held | held |
| P47 | `netcheck` and port mapping tell, and mend, who can reach the node. | held | held |
| P48 | `sent` means that three other members have it on their disks. | held | held |
| P49 | A `sent` message survives the loss of its sender and any two others. Latecomers get it. | held | held |
| P50 | `delivered` means that everybody present has saved it. | held | held |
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
| P61 | A certificate lets its holder in, on later days too, and its name cannot be changed. | held | held |
| P62 | After `new-link` the old link serves those who were in, and leads others to the waiting room. | held | held |
| P63 | Only chairs give orders, and only the organiser appoints. No chair can remove another. | held | held |
| P64 | A dismissed chair's orders that stood are kept, and its later ones do not count. | held | held |
| P65 | The organiser's key can be backed up and handed over, and is not forgotten before that. | held | held |
| P66 | Cameras beyond the places wait in line, and a presenter always has a place. | held | held |
| P67 | Hands are listed in the order raised, and a chair can lower them. | held | held |
| P68 | Each publish gets one answer, in order, and a new stream counts from 0. | held | held |
| P69 | A client gets only what it watches. | held | held |
| P70 | A stalled client stalls nobody else, and is told what it missed. | held | held |
| P71 | A bad request is refused in one line and changes nothing. A track has one publisher. | held | held |
| P72 | The API's clock, deadline and status are true. | held | held |
| P73 | A request for a key frame reaches the camera, and a client can watch its own node. | held | held |
| P74 | With `publish` and `watch`, frames come out exactly as they went in. | held | held |
| P75 | `watch` and the page never show a frame whose reference is missing. | held | held |
| P76 | kill -9 costs a recording about a second. No file is replaced, and everybody sees who records. | held | held |
| P77 | Without the invitation nobody can join, read or inject, and replays have no effect. | held | held |
| P78 | A node is no amplifier: rubbish gets no reply, and a knock no more than itself. | held | held |
| P79 | A recorded meeting cannot be read with an invitation or identity that is stolen later. | no evidence | no evidence |
| P80 | A member cannot forge, alter or replay another's frames, announcements or orders. | no evidence | no evidence |
| P81 | One member cannot cut cameras, swallow streams, flood others or fill the directory. | no evidence | no evidence |
| P82 | No honest member is blamed: nothing is counted as corrupt or bad, and nobody is shunned. | held | held |
| P83 | Only its user can read the state folder or reach the API. | held | held |
| P84 | Logs hold no secrets. | held | held |
| P85 | The page is on loopback, behind its token, Host and Origin. | held | held |
| P86 | The page carries on when its node stops, freezes or restarts, and after a reload. | no evidence | no evidence |
| P87 | A missed part of a shared screen is blank, and never old. | no evidence | no evidence |
| P88 | A guest gets the four promises, and obeys the chairs, like anybody. | held | held |
| P89 | A guest whose host goes loses about a second. Guests take at most 70% of a host's upload. | no evidence | no evidence |
| P90 | A guest cannot use its host's node, and a host cannot forge frames to or from its guest. | no evidence | no evidence |
| P91 | The Windows and arm64 programs are full members, and the relay service restarts by itself. | no evidence | no evidence |
| P92 | A guest who is appointed has all of a deputy's controls, after a reload and at another host too. | held | held |
| P93 | A guest chair's order is confirmed only once a member other than its host holds it. None counts that it gives after its dismissal. | held | held |
| P94 | A host cannot give an order in the name of a guest who chairs. | no evidence | no evidence |
| P95 | A guest that is removed, muted or kept out stays so at a host that missed the order. | held | held |
| P96 | The attendance marks a visit that a member allowed against an order, and the chat marks authors who are removed. | held | held |
| P97 | Wrong certificate files stop a web door's start. A renewed pair is taken up within 3 s, and the last good one stays meanwhile. | held | held |
| P98 | A node whose UDP does not get out turns to a web door after about 3 s, through a proxy too, and goes back once UDP works. | held | held |
| P99 | A stranger at a web door learns nothing of the meeting, and cannot take the door's processor, memory or upload. | held | held |
| P100 | A tunnel reaches only members. | no evidence | no evidence |
| P101 | *Record* goes on when the page is closed, replaces no file, and leaves one that plays after a crash. | held | held |
| P102 | The recorder warns when a guest's line drops while its microphone is on. | held | held |
| P103 | Up to 16 open microphones are all heard and recorded. Of more, the chairs' and the six loudest are. | held | held |
| P104 | Only chairs are given the overview. It says who hears or sees badly, and why. | held | held |
| P105 | After a yes from `chair check` there is room for everybody, with every camera at its full rate. | no evidence | no evidence |
| P106 | A call's report is saved every 15 s, needs no running node, runs no script and fetches nothing. | held | held |
| P107 | Of two orders that have crossed, the stricter holds everywhere, and the chairs are told. Of two titles, the later holds. | held | held |
| P108 | Beyond a cut, somebody who came before a lock stays in, and somebody who came after it does not. | held | held |
| P109 | No message or visit is ever dropped. A node that leaves hands them over, or fails and says so. | held | held |
| P110 | `attendance` is whole, or says that it is not and exits 1. | held | held |
| P111 | `remove --hide` takes a member's messages out of sight everywhere, and leaves them on the disks. | held | held |
| P112 | What 0.1.0 and 0.2.0 stored opens whole. | no evidence | no evidence |
| P113 | Three doors take 50 guests a second, in a meeting of thousands. | no evidence | no evidence |
| P114 | Each person has one vote. The later ballot counts, once, also at another host or from an old folder. | held | held |
| P115 | All who are in touch get the same result, after a cut too. | held | held |
| P116 | A ballot that is confirmed is on its node's disk. | held | held |
| P117 | A ballot cast over 5 s after the close does not count, nor that of a voter who was removed before it. Both are shown. | held | held |
| P118 | `tidemesh vote` prints the whole result, or fails. | held | held |
| P119 | Nobody can alter a ballot, or cast one for somebody else. | no evidence | no evidence |
| P120 | Only the captioner's captions count, and the waiting room gets none. | held | held |
| P121 | A transcript has each line once, in order, and needs no running node. A node that was late or cut off gets them all. | held | held |
| P122 | A recording gets subtitles, and a speech engine that fails gives `[…]`. | no evidence | no evidence |
| P123 | A file that is *Sent* outlasts a power cut, and the loss of its sender and any two others. Latecomers get it. | held | held |
| P124 | A download is exactly what was sent, or fails. | held | held |
| P125 | A node keeps trying to send a file, across restarts and cuts. | held | held |
| P126 | `get` overwrites nothing, and takes no name for a path. A file that is empty or too large is refused. | held | held |
| P127 | Only those who are admitted get a file, and nobody gets a hidden person's. | held | held |
| P128 | A file takes only what the call leaves of each line. | no evidence | no evidence |
| P129 | A caller needs the PIN, and neither hears nor is heard before admission or after removal. | held | held |
| P130 | When the bridge's node restarts, callers come back as the same people, even through a locked door. | held | held |
| P131 | A caller is in the attendance, and at most three digits of their number leave the bridge. | held | held |
| P132 | Somebody whom a client brings in stays the same person, and is heard only while admitted and unmuted. | held | held |
| P133 | Somebody on a field line hears and is heard once admitted, after the bridge's restart too, and never before that or after removal. | held | held |
| P134 | A field line works at 128 kbit/s and 600 ms, about a second behind. | no evidence | no evidence |
| P135 | A transcript has the latest call's lines, of every captioner, and with `--all` every call's. | held | held |
| P136 | What a captioner types during a break in its connection, or just before a reload, is sent afterwards. | held | held |
| P137 | A transcript that lacks lines says where, and the command fails. A guest gets the whole of it from its host. | no evidence | no evidence |
| P138 | Capitals do not matter in a choice or a name, and accents only where they tell two apart. A digit is never taken for another. | held | held |
| P139 | A caller who is in has one vote, and is told only what was counted. | held | held |
| P140 | A pasted file waits for *Send*. | no evidence | no evidence |
| P141 | A node that leaves stays for as long as others are still fetching its chat and visits. | held | held |
| P142 | A field line keeps within 40 kbit/s each way in any 2 s. | no evidence | no evidence |
