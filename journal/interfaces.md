# What users wait for, and what holds frames up

**The problem.** `attendance` was [known to hold frames up](long-history-waits.md) for a tenth of a second. Nothing else had been timed beside a running call.

`bench/cost/interfaces.py` starts two members who talk throughout, on one machine. It times each thing that a user asks, and notes the oldest frame of speech meanwhile. A frame is otherwise 1 to 5 ms old there, and they are 20 ms apart, so a hold-up can be that much longer than it shows.
**Small** is one past call of 30, 40 messages and a file of 100 kB. **Large** is 45 calls of 3,500, 50,000 messages and 20 MB. Both nodes have a cap of 50 Mbit/s.

## Before

One run each, on four cores of a busy machine. The large history had not been saved by keepers, as after an upgrade.

| ms | small: takes | large: takes | large: the oldest frame |
| --- | --- | --- | --- |
| start | 120 | 1,304 | |
| joining, until speech is heard | 628 | 613 | |
| `status`, `invite`, `meetings`, `hand`, `chair`, `chair check`, `chair report` | 11 to 15 | 10 to 41 | 14 |
| `chair title`, `chair ask` | 52, 102 | 23, 33 | 6 |
| an order by name | 100 | 150 | **123** |
| `vote Yes` | 202 | **10,013** | 6 |
| `chair close-vote` | 811 | **failed** | 5 |
| `chair ballots` | 95 | **failed** | **116** |
| `chat Hello` | 216 | 116 | 2 |
| `chat` | 88 | **failed** | 13 |
| `attendance` | 102 | **failed** | **120** |
| `minutes` | 204 | 8,784 | **120** |
| `file send` | 1,016 | 13,253 | 9 |
| turning to another camera, until its key frame | 115 | 126 | 6 |
| `record`, until its file grows; ending it | 1,112; 2,689 | 1,111; 2,699 | 20 |
| `leave` | 241 | 823 | 4 |

So there were two gaps. A real frame has about 30 ms to spare, so each of those hold-ups cost every viewer behind that node three frames or more. And whatever asks the keepers failed after 10 s.

## The attendance, person by person

All four hold-ups were one function, which made 157,000 rows at once. No rule of the attendance looks beyond one person. So seats are now indexed by their guest, and `meeting::AttendanceSheet` works one person out at a time.

- `attendance` and `minutes` get 1,000 rows in each turn, which a heap then gives out by arrival. A person's rows are as of some moment between the request and the first answer.
- An order by name needs only each person's last day. Ballots need only the voters.
- A guest's last seat was found by a walk through every seat, as a caller came in. It is now a look-up.

A thread would have needed a copy of the history, and the copy is the hold-up.

## The keepers' first stock-taking

After an upgrade the organiser's node lists all that it holds, 96 entries to a block, and answers no reader until it is done. Each block waits for the disk, and the meeting went on only at its next tick.
A lone node made five blocks a second, and had not finished 176,000 entries after five minutes.

We guessed that the idle loop overslept the write's turn, and woke it for that. The rate stayed the same. Going on as soon as a write has ended made it about 19 a second. Both changes are in the daemon, so the simulator's timing is as it was.

## After

Small, in two runs: `vote Yes` takes 36 ms, `chat Hello` 118, `chair close-vote` 583 and `leave` 149. The rest is as before, and no frame was over 9 ms old.

Large, in two runs on a machine with a load of over 60. These began once the history was saved, which took 82 s, so the times that had failed are not the slices' gain. The oldest frames are.

| ms: median (worst) | takes | the oldest frame |
| --- | --- | --- |
| start | 1,434 (1,707) | |
| joining, until speech is heard | 667 (755) | 7 (7) |
| then `chat` at the newcomer, and `file get` by name | **failed** | 7 (8) |
| `status`; `chair` | 47 (52); 51 (56) | 15 (24) |
| `meetings` | 17 (19) | **46 (48)** |
| an order by name | 57 (62) | 25 (28) |
| `vote Yes` | **10,021 (10,022)** | 7 (9) |
| `chair close-vote` | 540 (543) | 5 (6) |
| `chair ballots` | 13 (14) | 5 (5) |
| `chat` | 1,630 (1,658) | 14 (16) |
| `attendance` | 359 (383) | 6 (7) |
| `minutes` | 2,210 (2,252) | 11 (12) |
| `file list`; `file send` | 1,463 (1,474); 12,379 (14,542) | 13 (14) |
| turning to another camera | 110 (149) | 5 (8) |
| `record`, until its file grows; ending it | 1,120 (1,125); 2,702 (2,703) | 25 (28) |
| `leave`, which exits 1 since the newcomer lacks the history | 439 (446) | 9 (13) |

No frame was missed. A test holds that 25,000 rows take at least 20 turns.

## The telephone bridge

`bench/cost/telephone.py` has the bridge at the node with the history, and times one caller, as the other member or the caller's own ear sees it. A key counts from its first packet.
**Small** has the small history and no other caller. **Large** has the large one and 63 more, of whom five begin to talk along with that caller.
Three runs each, by UDP in G.711, with the nodes, the bridge and all telephones on two cores of a machine with a load of 70 to 120.

| ms: median (worst) | small: takes | large: takes | large: the oldest frame |
| --- | --- | --- | --- |
| starting the bridge, until it has registered | 303 (309) | 311 (311) | 19 (48) |
| `pin` | 12 (14) | 16 (18) | 6 (8) |
| 63 key in their last digit at once, until all are listed | | 181 (187) | **18 missed** |
| dialling, until answered | 4 (5) | 5 (13) | 13 (20) |
| the last digit, until listed | 61 (64) | 57 (90) | 14 (58) |
| a new voice at another node, from its `set_guest` until the caller hears it | 237 (240) | 408 (440) | **25 missed** |
| a caller's first sound, until a member has it | 64 (75) | 73 (102) | **82 missed** |
| `*9`, until the hand is up | 30 (31) | 46 (58) | 17 (50) |
| `*7` and a digit, until counted | 81 (179) | 144 (221) | 24 (32) |
| `*6`, until the microphone is off | 28 (38) | 50 (53) | 25 (44) |
| `chair mute` of a caller | 62 (108) | 46 (65) | 17 (33) |
| hanging up, until not listed | 5 (8) | 20 (27) | 17 (32) |
| stopping the bridge | 10 (21) | 40 (74) | 37 (61) |

Nothing takes half a second, so nothing was changed. The bridge plays the meeting 150 ms late on purpose. In the small runs no frame was over 14 ms old.

The missed frames are sums over three runs and two listeners. We took them for a hold-up by the history, but the small history with 63 callers missed as many (7, 22 and 105), and with 12 callers none. Listing each gap showed two causes, both of [many microphones](many-microphones.md):

- A voice that nobody was fetching loses up to its first five frames. That is the known cost.
- **A member in mid-speech loses two or three frames when the 63 come on at once.** No level is stated until then, so `Speakers` ranks by who was last active, and a microphone that has just come on is ahead of one whose last frame is 20 ms old. Dating a new one back a little should mend that, and was not tried.

## What stands in the way

- **Stock-taking still takes over a minute** for so large a history, once. Blocks would have to list more.
- **A newcomer is sent history at 115 kB a second** while a call runs, so its `chat` says for minutes that it is partial. Why it was sent earlier calls at all was not traced.
- **A ballot is answered only after 10 s** beside such a newcomer, though it succeeds. It probably waits for that node's copy. This was not traced, nor were the 46 ms beside `meetings`, which come about 4 s after the newcomer's `chat` gives up.
- **An order by name still takes up to 25 ms of the loop** after so many calls.
- **A vote in which thousands take part** still works out all the voters' rows in one turn. The benchmark has one voter.
- **A file of 20 MB takes four times what the cap allows.** [Files leave room for the call](files.md) on purpose.
- **Ending a recording takes 2.7 s** whatever its length, and many commands wait up to 100 ms for the meeting's next state.
