# The promises, checked at bb2afc90 and b8c041c0

Every node was its own process, and what the clients sent and got was held against [the list](../check/LIST.md), by somebody who wrote none of the product. No part was run again on the same code to make it pass.

All parts ran at **bb2afc90**. Mends followed, so the probes and the power cuts ran again at **b8c041c0**. The other stories and the kernel's networks did not, and nothing ran on later code.

    bb2afc90: 94 held, 33 with no evidence, 7 broken: P3 P8 P27 P82 P109 P110 P121
    b8c041c0: 90 held, 40 with no evidence, 4 broken: P3 P82 P120 P121

No run lost a confirmed message, order, ballot or file, or played a frame that was wrong or out of order. **Transcripts lost lines in both. P109 and P110 held only with a mend that has since been taken back.**

**This check says next to nothing of timing.** Its parts ran side by side on ten shared cores of a machine of 32, whose load was 40 to 116. Of 21 timed runs, the harness kept up in two. A row of timing that is shown as held rests on those two or on a probe.

## The parts

| part | outcome | frames on time | the harness's lag, of 10 ms allowed |
| --- | --- | --- | --- |
| seed 71101 | `none-bad` broke, in 10 of 4,989 checks | 90.9% | 37 |
| seed 71102 | `none-bad`, in 8 of 4,753 | 92.4% | 46 |
| seed 71103 | nothing broke | 93.5% | 48 |
| seed 71101, with power cuts | nothing broke | 89.3% | 55 |
| the audit | nothing broke | 95.6% | 38 |
| the chaired audit | `none-bad`, in 24 of 4,476 | 82.9% | 45 |
| outside: `office-viewers` | held | | within |
| outside: `office-capped` | broke | | within |
| the 12 other outside cases | Nothing was wrong, late or misordered. All missed their rates, many cameras were at their floor, and the worst pairs played 0 to 79%. | | 11 to 26 |
| 83 probes, seed 71101 | 79 held. `lopsided-blind`, `caption-restart` and `long-history` broke. `stale-departure` could not set itself up: a paused member was not shown as gone in 45 s. | | |
| b8c041c0: 83 probes, seed 72101 | 80 held. `lopsided-blind`, `caption-restart` and `caption-storm` broke. | | |
| b8c041c0: seed 72101, with power cuts | `none-bad`, in 10 of 2,805 | 95.9% | 28 |

In the two runs' storms, 97 and 97 files were confirmed, and 251 and 273 ballots. Of 211 downloads during the faults, 16 failed, and none was wrong.

## The breaches

- **P121, lost lines. Not mended.** A member who is cut off for 60 lines, during which the captioner restarts from an old folder, never gets some of the earlier ones: 18 at bb2afc90, and over 24 at b8c041c0.
  A new run's lines take the slots of recent ones. The mend goes by the last line that the captioner holds; the guess is that it writes before it has fetched that. In the storm, three transcripts lacked one line of 88, the captioner's among them.
  P120 is shown as broken only because it shares that probe: nobody else's caption counted.
- **P109 and P110, a wrong answer. Not mended.** In two trials before the check, hosts left with their visits not handed over, and `attendance` exited 0 with 7,835 and 7,894 of 8,640 rows. At bb2afc90 it still said after 90 s that it was incomplete, so its rows were not judged.
  At b8c041c0, which has [a longer handover](bug-long-handover.md), it held in its one run. For that run the probe let `leave` take its new five minutes, not 30 s.
  b233d1a8 took that handover back, so count both rows as broken.
- **P82.** Honest nodes counted a bad message, one or two at a time, in four of seven stories and in a trial with seed 60201. Nobody was shunned. It held at a85b432, and was not traced. A message over its link's budget counts as bad, which overload may bring about.
- **P3.** On lopsided paths with wrong wall clocks, frames might be played up to 68 ms late. [No design can mend that](../docs/promises.md#what-the-deadline-rests-on).
- **P8 and P27, timing.** In `office-capped` the rate was 297 kbit/s, not 390, and drifted by 70%. The harness kept up, so it counts, though the nodes may have been short of processor. Not traced.

## Mistakes of the check

- `vote-storm` first read results from the meeting's state, which has only the last three closed votes.
- The first `caption-restart` had three lines, which seldom share a slot, and held. Only the storm showed the fault, in one run of four.
- The power cuts knew only the folder `store`, and had to learn of the files' folder within it.

**Not checked:** the rows that the list marks `none`, and the parts that it leaves out in brackets. No probe has more than one browser or one caller.

## Earlier runs

The *first check* is the list, probes, seeded runs and outside cases as they were written for b8965d0. The *added checks* are 25 later probes and a run with power cuts.

| commit | seeds | what ran | outcome |
| --- | --- | --- | --- |
| a85b432 | 43102 to 43104 | the first check, on cores of its own | `68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P25`. The added checks also broke P3. Three misses were not traced: a pair at 97.7% in `thin-bursty`, rates that moved by a fifth after two relays were capped, and 9 frames missed after twelve others restarted. **This is the last run whose timing counted throughout.** Its rows are in this file at bb2afc90. |
| c352d88 | 32101 to 32103 | the first check | `68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P30`. The added checks, with seed 32104, also broke P3, P13 and P39. It found an attendance that lacked the host's visit, [a short list of members](bug-list-short-after-a-rush.md), a slow recovery from a cut one way, [a rate cut as a cut heals](bug-cut-as-a-cut-heals.md) and [a phone without guardians](bug-phone-without-guardians.md). |
| 3cbffca | 15151 to 15153 | the first check | `67 held, 18 with no evidence, 6 broken: P5 P8 P11 P17 P20 P33`. The added checks, with seed 15154, also broke P3. It found [a dip with no fault](bug-faultless-dip.md). |
| 9466a86 | 7321 to 7323 | the first check | `69 held, 16 with no evidence, 6 broken: P5 P8 P17 P20 P36 P68`. The added checks, with seed 8642, also broke P3, P6, P10, P16, P30 and P31. It found [numbers used up](bug-numbers-used-up.md), [Ctrl-C's exit 1](bug-ctrl-c-exits-one.md) and [flashing cameras](bug-flashing-cameras.md). |
| f7cdc83 | 8431 to 8433 | probes, seeded runs and audit only | `65 held, 20 with no evidence, 6 broken: P5 P6 P8 P11 P17 P20` |
| 00bffc7 | 9541 to 9543 | the same parts | `66 held, 20 with no evidence, 5 broken: P5 P6 P17 P20 P76`. P76 was an error in setting the check up. |
| 703b46f | 11101 to 11103 | with a tester's own checks, on a busy machine | 54 held, 14 with no evidence, 23 broken |

## The rows

| no. | promise | all parts, at bb2afc90 | probes and power cuts, at b8c041c0 |
| --- | --- | --- | --- |
| P1 | Every frame that is played is byte-identical to what its source sent. Nothing is guessed. | held | held |
| P2 | Each source's frames are played in send order, and none twice, across restarts too. | held | held |
| P3 | No frame is played after its 150 ms deadline. Ever. | BROKEN: `lopsided-blind` | BROKEN: `lopsided-blind` |
| P4 | A frame that is dropped is counted as missed. | held | held |
| P5 | A receiver whose surviving paths have the capacity plays 98% of a source's frames on time. | no evidence | no evidence |
| P6 | Within 2 s of a relay failing, that receiver is back to 98% of that source. | no evidence | no evidence |
| P7 | Within 10 s of a change, no peer's upload exceeds its cap. | held | no evidence |
| P8 | Within 10 s of a change, source rates stop drifting. | BROKEN: `drift` | no evidence |
| P9 | Goodput does not collapse when many sources cross shared relays. | no evidence | no evidence |
| P10 | With 2% loss and slow peers, the tail of delay stays within the deadline. | no evidence | no evidence |
| P11 | Against congested relays, rates settle and do not swing. | no evidence | no evidence |
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held | held |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. | held | held |
| P14 | Data that was confirmed as saved is never lost. | held | held |
| P15 | All this holds for 600 people in 12 regions with 40 cameras at 400 kbit/s, and for 1,000 in short runs. | no evidence | no evidence |
| P16 | A node that starts or restarts, from any folder, plays and is played from 3 s on. | held | held |
| P17 | So too when many join at once, through a host with little upload. | no evidence | no evidence |
| P18 | No second exceeds the cap, from 1 s after the node is told. Every byte counts. | no evidence | no evidence |
| P19 | A line that shrinks untold is respected within 10 s. | no evidence | no evidence |
| P20 | With enough upload in the meeting, a camera's target is its ceiling. | no evidence | no evidence |
| P21 | A camera is stopped (target 0) only while there is no room for it, or no place. | no evidence | no evidence |
| P22 | A target is 0, or between the camera's floor and its ceiling. | held | held |
| P23 | When upload runs short, all cameras are cut within about a second, and equally. | no evidence | no evidence |
| P24 | A change of tile size never stops the picture. | no evidence | no evidence |
| P25 | With no flags a node measures its line, and keeps within it. | held | no evidence |
| P26 | Other traffic on a member's line harms nobody else, and that member's camera goes on. | no evidence | no evidence |
| P27 | People in one office share one copy of each stream, with no setup. | BROKEN: `office-capped` | no evidence |
| P28 | Stalling lines, a longer path or a small MTU cut no rates. | held | held |
| P29 | A node that is short of processor time offers less, and others relay in its place. | no evidence | no evidence |
| P30 | A viewer with no time to ask again is protected, also when its guardians fail. | no evidence | no evidence |
| P31 | A short downlink is thinned, then given thumbnails, then shed. Speech goes on. | held | held |
| P32 | About 1.2 Mbit/s of uplink carries a camera at 400 kbit/s. | held | held |
| P33 | Members behind home routers need only that UDP gets out. | held | held |
| P34 | A node does not crash, and its memory is bounded. | held | held |
| P35 | A node that runs keeps answering. | held | held |
| P36 | `leave` and Ctrl-C stop the node, with exit 0. | held | no evidence |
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
| P58 | Nobody hears one who is muted, or sees a camera without a place, or gets anything from one who is shut out. | held | no evidence |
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
| P70 | A stalled client stalls nobody else, and is told what it missed. | held | no evidence |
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
| P82 | No honest member is blamed: nothing is counted as corrupt or bad, and nobody is shunned. | BROKEN: `none-bad` | BROKEN: `none-bad` |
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
| P109 | No message or visit is ever dropped. A node that leaves hands them over, or fails and says so. | BROKEN: `long-history` | held |
| P110 | `attendance` is whole, or says that it is not and exits 1. | BROKEN: `long-history` | held |
| P111 | `remove --hide` takes a member's messages out of sight everywhere, and leaves them on the disks. | held | held |
| P112 | What 0.1.0 and 0.2.0 stored opens whole. | no evidence | no evidence |
| P113 | Three doors take 50 guests a second, in a meeting of thousands. | no evidence | no evidence |
| P114 | Each person has one vote. The later ballot counts, once, also at another host or from an old folder. | held | held |
| P115 | All who are in touch get the same result, after a cut too. | held | held |
| P116 | A ballot that is confirmed is on its node's disk. | held | held |
| P117 | A ballot cast over 5 s after the close does not count, nor that of a voter who was removed before it. Both are shown. | held | held |
| P118 | `tidemesh vote` prints the whole result, or fails. | held | held |
| P119 | Nobody can alter a ballot, or cast one for somebody else. | no evidence | no evidence |
| P120 | Only the captioner's captions count, and the waiting room gets none. | held | BROKEN: `caption-storm` |
| P121 | A transcript has each line once, in order, and needs no running node. A node that was late or cut off gets the last 64. | BROKEN: `caption-restart` | BROKEN: `caption-storm`, `caption-restart` |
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
