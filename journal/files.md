# Files in the chat

## The problem

A situation report could not be handed round. A file of 10 MB for 600 people is 6 GB, on lines that the call already fills to between a half and three quarters, and a frame has only tens of milliseconds to spare.
[The protocol](../docs/protocol.md#files) describes what was built.

## Options that were weighed, and not built

| option | why not |
| --- | --- |
| The file as entries of the history | Every node would take every file, thin lines too, with a signature for each kilobyte. |
| A stream through the relays | It serves only those who are there now, and counts in the prices that set the cameras' rates. |
| A tracker or a hash table of holders | It needs new links, which cost most when everybody wants them. With about twenty holders among 600, one of a node's hundred links nearly always has the file. |
| Network coding | Rarest-first left no long tail of pieces, and a plain piece can be checked by its hash. |
| Three copies and no more | Those three may all miss tomorrow's call. Hence the spare copies, by lot. |

A message with a file is an ordinary post with an id at its end, so order, quotas, hiding and receipts needed no new code.

## What went wrong on the way

All runs are simulated. Changes were made in batches, so no gain below is of one change by itself, and the earlier forms were not committed.

1. **The first swarm crawled.** Among 80, the median wait for 1 MB was 15.3 s. Everybody chose the same idle source, and those whom it refused sat on their pieces for 2 s. At 2% loss, three pieces in four also waited out a timeout.
   Now a refusal drops the source at once, another finishes its piece, a later block shows a loss, and the sender shows only pieces that have not gone out. The median for 3 MB became 19.3 s, of which the sender's line needs 13.
2. **A weak sender spread itself thin.** It let one more member in every 5 s and none out, until nine shared 600 kbit/s. The earliest now makes way.
3. **An office took a colleague's file at the rate of its shared line,** 210 kbit/s, and nobody had 5 MB in 45 s. With a budget of its own for the LAN, most colleagues have 2 MB in 7 s, and everybody in 21.
4. **Wi-Fi that stalls passed for overload,** and held its sender to 4% of its line: in `lines/wifi` nobody had 5 MB in 45 s. With a fifth left to files however late the node is, the median is 23 s.
5. **Thin downlinks lost frames.** Among 23 people and four cameras, 15 had 5 to 8 Mbit/s down: five behind shapers, five plain and five guests. All fetched 8 MB. The throttle forgot after 10 s what rate had made a queue, and ran into it again.

   | | frames on time | seeds |
   | --- | --- | --- |
   | no file | 99.94 to 99.95% | 1 to 4 |
   | at first | 99.70% | 1 |
   | remembering that rate, and taking 55% of the room in place of 65 | 99.83% | 1 |
   | and half as much under strain | 99.87 to 99.89% | 2 to 4 |
   | and with the floor below | 99.84 to 99.90% | 1 to 3 |

   Every pair was served in each run with a file. The cost is not zero: a shaper, or a guest's line, shows its rate only by a queue.
6. **That care lost the daily call,** on seed 2: somebody was still waiting after 61 s. The run does not say who. A downlink of 30 Mbit/s that carries 23 of call was left 1.2, which takes over 70 s, so files now have a floor of 35% of what is unused, up to 8% of the line.

   | `daily-file` | seed | median | last | pairs served | frames on time |
   | --- | --- | --- | --- | --- | --- |
   | after 1 | 1 | 28.4 s | 44.7 s | 100% | 99.993% |
   | after 5 | 2 | 28.8 s | over 61 s | 100% | 99.993% |
   | with the floor | 2 | 28.5 s | 48.5 s | 100% | 99.989% |
   | | 3 | 26.8 s | 45.5 s | 100% | 99.988% |
   | at bd7ccb90 | 1 | 32.3 s | 44.4 s | 100% | 99.993% |
   | at 4f524d7c | 4301 | 30.4 s | 48.2 s | 100% | 99.988% |
   | at 787edf96 | 6431 | 24.9 s | 46.4 s | 99.996%: one played 97.5% | 99.989% |

## Real processes

With no cap, 25 MB among four nodes on loopback had not been sent after 100 s. A file keeps within what its node believes of the uplink, which in another such run was 2.9 Mbit/s at first and 3.6 after 40 s. A third run took 99 s, and one that began 95 s after the nodes took 24 s.
The guess that a file keeps the probes from measuring was wrong: on bare loopback, 3 of 8 idle nodes had not measured their line after 14 s, nor had 4 of 8 of version 0.2.0. With loopback shaped to 50 Mbit/s, all 8 had, and 25 MB was sent in 27 and 31 s. The next guess, that a probe meets no queue on so fast a path, was wrong too. A trace of four nodes shows that long probes lose all beyond about 229 kB, which pass in under a millisecond: presumably a socket's buffer is full.
To the prober that is a policer with a bucket of that depth, so it looks for the rate of refilling, and finds none or a false one. After 20 s the four believed 31, 29, 4.6 and an unmeasured 3.5 Mbit/s.
To believe the burst's own speed would flood a real policer, so the prober was left alone. Whether a real gigabit line does the same is not known.

A guest's upload once seemed stuck after its host was killed. In ten kills at different moments of a file of 2 MB, on five real nodes, it was *Sent* 13 to 17 s later each time. But a new host gets the whole file again, from 200 kbit/s, and once the message was in the chat the page showed nothing of that, nor of a failure. It now shows both.

Frames beside a file have been counted only in the simulator, and a power cut has been played only in virtual time.

## Details that the manual leaves out

| its sender sees | meaning |
| --- | --- |
| a bar below the chat | The page is handing it to the node, or to a guest's host. After a reload, or within 12 hours in another tab, the page offers a file again if its message is not in the chat. |
| *Sending…* | It is in the chat, and too few have it. A member's node keeps trying, across restarts too. A guest's page hands it to each new host, after a reload too, and asks before it is closed. |
| *Delivered* | Every other member who is present has it on a disk, but they are fewer than three. It goes to others as they come. If its sender goes, those who have it see to that. |
| *Sent* | Three other members have it, and its message, on their disks. It outlasts a power cut, and the loss of its sender and any two others. For a guest's file, those are three besides its host. |

Guests have no disks, so a member who is alone with guests sees *Sending…*, though they can download it. A node that is told to leave first waits up to 30 s while others are taking its file, and `tidemesh leave` fails if nobody who stays has it then.
A file that is sent again needs three copies again.

Those three may all be away tomorrow. So for a week, about sixteen of the members who are present each take a spare copy, by lot: in a small meeting, all do. A member with under 3 Mbit/s of upload or a short downlink takes none.
Whoever downloads a file keeps a copy too. If nobody who is present has it, *Download* says so after 20 s.

| | |
| --- | --- |
| All 600 in the daily call open 10 MB at once (`tidemesh-lab sim scenarios/daily-file.toml`, seeds 1 to 3, and 6431) | Half have it in 25 to 32 s, and all in 44 to 49. Every pair is served, but for one that played 97.5% on the last seed. |
| 25 MB among five real nodes on one busy machine, with `--cap-kbps 100000` and no cameras (one run) | *Sent* after 27 s. A guest in Chromium then downloads it in 33 s. |
| 25 MB among four such nodes that have just started, with no cap (two runs each) | *Sent* after 27 and 31 s on a shared line of 50 Mbit/s. On bare loopback, 99 and over 100 s: a node that [fails to measure so fast a path](files.md#real-processes) takes it for about 3 Mbit/s. Give it a cap. |

## A file that is left with a member

Whoever was asked to keep a file takes over from a sender who goes before three others have it. That duty was only in memory, and a crash showed too late for it: the sender's last request had to be under 5 s old.
It is now a mark on the disk, and a sender counts as done only once it has been heard 5 s after its last request. To have every holder mind every file would need no mark, but none of them knows that it is sent, so each would ask three more.
