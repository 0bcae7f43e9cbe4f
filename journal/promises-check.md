# The promises, checked at d77f9b94

Every node was its own process, and what the clients sent and got was held against [the list](../check/LIST.md), by somebody who wrote none of the product. It was the optimised program, with the fresh seed 456739.

    158 held, 29 with no evidence, 13 broken: P3 P5 P6 P10 P16 P17 P26 P30 P51 P180 P188 P193 P194

No run lost confirmed data, called a part whole, let anybody hear what was not theirs, or played a frame that was wrong or out of order. One new bug showed: [saving can stall behind a thin host](#saving-stalled-behind-a-thin-host).

**Played:** seeds 456739 to 456741 and the story of power cuts, all with `--power-cuts`; both audits; the 14 kernel networks; all 129 probes, and six more seeds of the drawn ones; the triggers of 73 cases; the self-test. All 229 jobs ended.
They ran side by side on 23 of 32 cores, with a build on the rest and a load of 24 to 40. Timed jobs had 2 to 6 cores to themselves, and the others shared five.

**Not counted:** the first audit's timing, for a lag of 25 ms. Nothing else broke in it. Uncounted, it had `on-time` twice, one camera's rate moving from 363 to 400, and `longer-path` 21 times. P23 and P29 got no evidence.
**Not played:** the cases' controls, and the other rows with no evidence: P15 P79 P80 P81 P86 P87 P89 P90 P91 P94 P100 P105 P113 P119 P122 P128 P134 P140 P142 P145 P146 P147 P148 P152 P153 P179 P183.

| rows | what broke | known before? |
| --- | --- | --- |
| P51 | The story of power cuts: 158 of 247 messages ended as `delivered`, not `sent`. See below. | No |
| P51 | The chaired audit: 614 of 873 stayed pending from 34 s on, though every node had them. Of its five keepers, the story kills one for good at 26 s, and empties the folders of two at 34 s. | Yes: [no majority](../docs/keepers.md#with-no-majority). The judge does not allow for that. |
| P180, P188 | `stream-and-rooms`, on shared cores: a recorder exited 1, since an RTSP feed's first second came in a burst. Nothing leaked: the main room's file was silent, and the group's had sound. | [Seen under load](guests-under-faults.md), and now listed |
| P193, P194 | `far-door`, on two cores: by TCP with 1% loss, 88% of a far partner's speech was played, where 90% are asked for. No frame was late or unlabelled. | Listed for cameras, and now for speech |
| P3 | `lopsided-blind`: up to 68 ms late | Yes. It is built to break. |
| P5, P17 | `mass-join`: 110 of 343, 67 of 344, 178 of 339, and 91 of 344 in the story of power cuts. The worst pair missed 16%. At 70ccca85 only 11 to 16% of these checks failed. | Yes, but it is worse |
| P5, P10, P30 | `on-time`: 4 of 463 in the chaired audit's opening, at 95.8% or more. After the power cuts' blackout, one phone played 96.8% of two cameras. | Yes |
| P6, P16 | `recovery`: 4 of 1174, none, 1 of 1022, 21 of 284 with the power cuts, and 1 of 595 in the chaired audit. `recovery-pair` and `join` broke with it. All came just after restarts. The worst viewer missed 18% of 2 s. | Yes |
| P26 | `upload-bloated`: the others played 99.75%, where 99.8% are asked for | Yes |
| none | `cold`: 96.8%, not 98% | Yes |

Three jobs were replayed once, with the same seed and six cores each, to trace them. `stream-and-rooms` held, and so did `far-door`, with 96%. The story of power cuts broke only timing, and its chat did not stall. The counts above are of the first runs.

## Saving stalled behind a thin host

In the story of power cuts, 29 join at once through a host with 1.5 Mbit/s, and write about four messages a second. Authors waited a median of 58 to 118 s to be told that a message was saved, and 135 s at most. That began before any fault, and ended 48 s after the last message. Everybody was shown the words within 0.1 s at the median, and none was lost.

The backups of 17 s name the host as the only keeper. Its own messages were saved within 0.4 s, and the others learnt of theirs oldest first. So it decided blocks, and they did not spread. Meanwhile *saved* rested on one keeper.
By reading, and not proved: a thin leader pushes few blocks and only announces the rest (`Exchange::push_block`). All then fetch them through its 60 kbit/s, so nobody catches up, and nobody is recruited. Later only the latest 64 blocks are listed again (`Holdings::held_by_fewer`), so older messages stay `delivered`.

It showed in one of five stories with that host, the replay among them. In seed 456741 the first messages waited up to 28 s, with three keepers at 17 s; that was not traced. In the other two seeds they waited up to 5 and 8 s.
No judge times saving in a story, so P174 held on its probes alone. It is not mended.

# The check at 5067ada6

Every node was its own process, and what the clients sent and got was held against [the list](../check/LIST.md), by somebody who wrote none of the product. This check was partial. [The full one before it](#the-check-at-70ccca85) follows it.

    102 held, 59 with no evidence, 7 broken: P3 P13 P52 P67 P109 P110 P151

No run lost a confirmed message, order, ballot, file, visit or caption, called a part whole, or played a frame that was wrong or out of order. Two probes that held before now break, because answers do not become whole. P13 and P52 look like faults of their judges, but are counted.

**Timing did not count in any story.** Other work ran on the machine, whose 32 cores had a load of 35 to 141, and all of these runs shared eight. The probes that wait for an answer felt that too.
The program is the same at b534833d and 5067ada6. It differs from f99852c4 in two mends of the verdicts.

## The runs at 5067ada6 and just before

The *load* is an outside tester's, and is not in the project. Its 14 nodes chat, vote, send files, write captions and give orders, among kills, power cuts, pauses, cuts, and old and empty folders. A quarter of their clocks are 10 minutes or 2 hours off.

| run | seed | program | outcome |
| --- | --- | --- | --- |
| 102 probes | 97101 | f99852c4 | 98 held. `lopsided-blind`, `long-history` and `small-side` broke. So did `recording`, since the recorder had not been built. |
| `recording`, and nine probes of power cuts and full disks, after the mend below | 97102 | b534833d | all held |
| the six probes of files, with a stricter judge | 97103 | 5067ada6 | all held |
| `long-history`, five times more | 97102 to 97106 | b534833d | Three broke, with a shorter wait: up to 60 s. Two gave no evidence, through an error in a line that was added to print the exit codes. |
| five variants of `long-history`, and two of `small-side` | 97111 to 97115; 97120 | b534833d; 5067ada6 | see below |
| `long-history` and `small-side`, to compare | 97106; 97121 | 561f9996 | Both held. A build from between 8cda954f and f99852c4 broke the first. |
| a story | 97101 | f99852c4 | `old-disk-accepts` 3 of 379. Not counted: 94.6% on time, with a lag of 34 ms. |
| the same, with power cuts | 97101 | f99852c4 | Nothing that counts broke. Not counted: 96.2%, 15 ms. |
| a story with power cuts | 97102 | 5067ada6 | Nothing that counts broke. Not counted: 99.5%, 20 ms; `mass-join` 161 of 345. |
| the load, 240 s | 971001 | f99852c4 | 1,432 messages were sent and kept. All 60 last answers exited 3, through the harness's fault below. |
| the load, 240 s | 971002 | f99852c4 | 1,511 were kept. One hand was out of order. |
| the load, 240 s | 971003 | b534833d | 1,642 were kept. One hand was out of order. |
| the load, 200 s | 971004 | 5067ada6 | 1,435 were kept. One that had been refused was shown. |

The first two stories were judged again with the stricter rule for visits of f9d89d21, with the same outcome.
Most of the load's reads exit 1 or 3, since it soon throws folders away. So it says more of those answers than of exit 0.

**Not run:** both audits, the cases of `./dev bugs`, the kernel networks and the self-test.

## What broke at 5067ada6

- **`long-history` (P109, P110).** Nine hosts of 8,640 visits leave with exit 0, with no fault. A newcomer gets every row, but `attendance` exits 3, and names four to seven of them as silent. [Their seals stayed behind](bug-seal-left-behind.md). It also broke after 20 s of rest, where each `leave` took 0.7 s. It held with 540 to 2,160 visits in four runs.
  Two nodes show the same if the line breaks for 0.5 s as one leaves, or the other stands still for 1.5 s. Six runs with no break, at up to 10% loss, were whole. Two with 400 messages from each leaver did not finish.
- **`small-side` (P110, P151).** In a call of 26 on lines of 1 Mbit/s, ten commands that ask again and again still exited 1 after 12 minutes. The three nodes that were looked at had every row after 8. With no cut at all, those ten had 145 of 240 visits after 132 s. One command alone had a whole chat 130 s after the cut, where that took under 20 s at 70ccca85. The cause was not traced; the waves and the history share one small part of the uplink.
- **Hands (P67).** Twice a hand was listed ahead of one that had been raised 8 or 9 s earlier, on the other side of a cut of about 56 s. By reading, the signals' clock runs at half pace on one side. There was no run with right clocks to compare.
- **`old-disk-accepts` (P13)** is most likely a false alarm. Three frames of a muted speaker were handed in 16 to 55 ms before a chair began to unmute them. The starved node answered `published` 425 ms after that, and had refused all before. The judge goes by when a frame was handed in, and was left so.
- **A refused message was shown (P52).** Its node was paused for 35 s just after `say`. On waking it refused, with *the message is on its way, so do not send it again, but nobody has saved it*. All then had it once. The load's checker takes every refusal for a message that was not sent. A program that does so too would send it twice.
- **`lopsided-blind` (P3)** is built to break: up to 68 ms late.

## Power cuts made a folder pass for a copy

That was the harness. [disk.py](../check/disk.py) wrote every file anew at a power cut, so `.stamp` had a new birth. And it linked the history before each start, which changes a file's times as a restore does.
A node then sealed none of its crashed runs, so the checks with power cuts did not try that code, and answers stayed at exit 3.

Now a file that loses nothing keeps its inode and times, and the history is never linked. What a cut loses is the same, and no judge was changed. Whether a node made a new `.mark` shows what it took its folder for:

| taken for a copy | before | after |
| --- | --- | --- |
| after kill -9, with no harness | 0 of 2 | 0 of 2 |
| after kill -9, on the harness's disk | 2 of 2 | 0 of 2 |
| after a power cut | 5 of 5 | 0 of 5 |
| with an old folder, as it should be | 1 of 1 | 1 of 1 |

The probes that began in the first 100 s and the load of seed 971001 ran before that mend. No real power was cut.

## The rows at 5067ada6

*Held* speaks only of the runs above. Rows of timing have no evidence, unless a probe speaks for them.

| outcome | rows |
| --- | --- |
| BROKEN | P3 P13 P52 P67 P109 P110 P151 |
| held | P1 P2 P4 P12 P14 P16 P22 P28 P31 P32 P33 P34 P35 P37 P38 P39 P40 P41 P42 P43 P44 P45 P46 P47 P48 P49 P50 P51 P53 P54 P55 P56 P57 P58 P59 P60 P61 P62 P63 P64 P65 P66 P68 P69 P71 P72 P73 P74 P75 P76 P77 P78 P82 P83 P84 P85 P88 P92 P93 P95 P96 P97 P98 P99 P101 P102 P103 P104 P106 P107 P108 P111 P114 P115 P116 P117 P118 P120 P121 P123 P124 P125 P126 P127 P129 P130 P131 P132 P133 P135 P136 P137 P138 P139 P141 P143 P144 P149 P150 |
| held, by the load alone | P154 P158 P160 |
| no evidence | P5 P6 P7 P8 P9 P10 P11 P15 P17 P18 P19 P20 P21 P23 P24 P25 P26 P27 P29 P30 P36 P70 P79 P80 P81 P86 P87 P89 P90 P91 P94 P100 P105 P112 P113 P119 P122 P128 P134 P140 P142 P145 P146 P147 P148 P152 P153 P155 P156 P157 P159 P161 P162 P163 P164 P165 P166 P167 P168 |

# The check at 70ccca85

Every node was its own process, and what the clients sent and got was held against [the list](../check/LIST.md), by somebody who wrote none of the product. Every run is below.

    118 held, 26 with no evidence, 9 broken: P3 P5 P6 P8 P10 P16 P17 P26 P30

No run lost a confirmed message, order, ballot, file, visit or caption, gave a wrong time in the attendance, or played a frame that was wrong or out of order. One probe played frames late, as it is built to. The other breaches are of timing.
*Held* speaks only of these runs. [The known issues](../docs/known-issues.md) have wrong answers that only the simulator has shown, against P55, P62, P110 and P151.

Each story and outside case had six cores, and the probes ran six at a time on eight. Other work ran on the machine: the load of its 32 cores was up to 74. Some of it was tied to four cores of one set of six.
**Timing did not count in three runs, so each was run once more:** the audit, `office-capped` and `download-first`. No run whose timing counted was repeated.

Two mends of the record came after it, 20feddd2 and 2edadfcb. With them, 26 probes of orders and history held. So did the story of seed 94601, but for `recovery`, 1 of 888, and `mass-join`, 50 of 345.
In virtual time, so did 1,000 fresh drawn meetings, from 36800001.

## The parts

| part | checks that failed | frames on time | the harness's lag, of 10 ms allowed |
| --- | --- | --- | --- |
| the self-test | none | | |
| seed 94501 | `recovery` 2 of 1104, `recovery-pair` 1 of 4678, `mass-join` 42 of 336 | 99.890% | 8 |
| seed 94502 | `recovery` 3 of 1127, `recovery-pair` 3 of 4597, `mass-join` 37 of 343 | 99.864% | 8 |
| seed 94503 | `recovery` 30 of 750, `recovery-pair` 16 of 2945, `join` 32 of 806, `mass-join` 54 of 338 | 99.760% | 5 |
| seed 94501, with power cuts | `recovery` 4 of 353, `mass-join` 49 of 338 | 99.720% | 4 |
| the audit | none that counts. Of timing: `on-time` 365 of 366, `phones` 44 of 44, `recovery` 1307 of 2328, `recovery-pair` 2882 of 10276, `join` 248 of 512, `full-rate` 56 of 64 | 87.010% | 29 |
| the audit, again | `on-time` 3 of 366 | 99.850% | 4 |
| the chaired audit | `on-time` 5 of 464, `phones` 2 of 58 | 99.788% | 10 |
| 100 probes, seed 94501 | 99 held. `lopsided-blind` broke. | | |
| 14 outside cases | 9 held. `cold`, `thin-bursty` and `upload-first` broke. `office-capped` and `download-first` held in their second runs. | | in those two at first, 12 and 28 |

In the storms, 89 files were confirmed, 244 ballots and 81 captions. Of 108 downloads during the faults, 20 failed, and none was wrong.

## The breaches

None is mended, and none was traced in the code.

- **P3.** On lopsided paths with wrong wall clocks, frames might be played up to 68 ms late. [No design can mend that](../docs/promises.md#what-the-deadline-rests-on).
- **A rush (P5, P17), in every seeded run.** When 29 join at once, 11 to 16% of the checks of the first 16 s fail. The worst missed 13.5%. In the audit, that left three pairs at 97.3 to 97.9%.
- **A phone (P10, P30), in the chaired audit.** Its misses in the first 19 s left it at 95.5% of one thumbnail, and 97.5% of one camera.
- **Recovery (P6, P16).** After the blackout of seed 94503, one camera lost 9% of its frames just after its grace, and up to 14% of its speech. With power cuts, a viewer lost 4.4% there. In `thin-relays` of seed 94502 three pairs missed 7 to 17 of 60 frames. In seed 94501 one missed 8 of 30 in `half-cut`, and a camera lost 2.9% in `shortage`.
- **`upload-first` (P26).** Beside uploads that fill three lines from the start, the other members played 99.22%, where 99.8% are asked for. It held in the check before.
- **`thin-bursty` (P8).** Rates drifted by 13%, where 5% are allowed.
- **`cold`.** When all start at once, the first 30 s have 95.5%, not 98%. No row of the list names this case.
- **Not counted, for lag.** In the first `office-capped` the worst pair played 94.3%, at 205 kbit/s. In the first `download-first` the other members played 78.9%, at 100 kbit/s.

## What had changed since fdcbe96c

| trial | outcome |
| --- | --- |
| The changes to existing tests, by reading | No limit, timing, workload or seed was changed. Four commits mend [the drawn meetings' judge](drawn-meetings.md#eight-thousand-more). Each ends a false alarm and keeps its rule. The one for an admission between two glances lengthens an allowance of 19 s by up to 0.1 s. |
| Nodes of cea024c3 among new ones | At first they linked, and each old one counted about 40 honest messages as bad in 25 s. Since 6356f378 they are refused, and both sides say who must upgrade. |
| Folders of cea024c3, after a crash | They opened whole: chat, orders, a vote, a transcript, a file and 126 visits. |
| Drawn crashes of six nodes, with old and empty folders | Every end was within what its kind promises: in seeds 1 to 14 with only the mend of the attendance, and in 94501. Two `or later` were 16 s early, where usage.md gives 15 s for a folder that is no copy; the run did not note whether theirs were. At cea024c3, seeds 1, 5, 6 and 10 each break it. `drawn-crashes` |
| Three of 26 cut off for 40 s, on lines of 1 Mbit/s | In four runs, one of them at 70ccca85, no part passed for the whole. In the two that were timed, the chat was whole after 7 to 19 s, and 240 visits after 75 to 81 s. `small-side` |
| Two cuts within a minute among 14, and a newcomer in the first | The chat was whole 2 s after each. |
| One deputy's removal, another's admission, and both dismissed across cuts | All agreed, and kept that through a restart: once on the admission, and once on the removal. Either can be right, by what the organiser had heard, which was not noted. |

**Not checked:** the rows that the list marks `none`, and the parts that it leaves out in brackets. No probe has more than one browser or one caller, or uses Firefox. No folder of 0.2.0 was opened.

## Found by hand, before earlier checks

The first two were found at 215c5137, and the rest before 6b502a44.

| fault | outcome |
| --- | --- |
| For up to 9 s after a cut had healed in a call on lines of 1 Mbit/s, `attendance`, `transcript` and `chat` passed a part for the whole. | [Mended in fdcbe96c](bug-whole-as-a-cut-heals.md), for nodes with a link across the cut. `healed-attendance` and `healed-transcript` allow 2 s, and broke in 3 of 4 runs before it. |
| A typist who pressed *Leave* in a break, or just after pasting 24 lines, lost lines without a word, unless that tab joined again. | The lobby warns since 8b8f505a. `typist-leaves-in-a-break` first asked for the line to come or be shown, which that warning would fail. It now asks for a warning, and that joining again sends the line. |
| With no fault at all, a host on a thin line gave up its handover after 17 s, and a taker had 253 of 1,200 visits. The probe had let it finish only after a restart. | Mended in 3c0e6eb4. `slow-handover` |
| `leave` exited 0 without a word if its takers left midway. | Mended in 3c0e6eb4. |
| Among the choices ٢ and ١, a typed 1 was a vote for ٢. | Mended in a49daf96. `vote-words` |
| By reading: a caller's 2 would count for "3 trucks", if that was the second choice. | Mended in e56932f8. |
| A node that was alone with an old folder printed 1 line of 9 as the transcript, without a word. | It says so since 1d17138f. |
| Transcripts that bf8af86d saved are not read, and its caption entries pass for damage in the log. | Not mended. No release wrote them. |

`leave` with a long history was tried in five live calls at 215c5137, with 1,200 to 5,760 visits. It took 23 to 83 s, and nothing was lost. But in a call on lines of 600 kbit/s a newcomer took two minutes to fetch 1,200 visits, and said meanwhile that it lacked some.

## Earlier runs

The *first check* is the list, probes, seeded runs and outside cases as they were written for b8965d0. The *added checks* are 25 later probes and a run with power cuts.

| commit | seeds | what ran | outcome |
| --- | --- | --- | --- |
| fdcbe96c | 93301 to 93303 | all parts; timing did not count in two stories and six outside cases | `115 held, 24 with no evidence, 9 broken: P3 P5 P6 P8 P12 P16 P17 P20 P55`, and `cold`. [Two crashed visits had wrong ends](bug-ends-of-crashed-visits.md): 147 s late in the audit, and 71 s early in seed 93302. In a rush the worst pair missed 10%. After twelve nodes started with empty folders, one missed 13 of 33 frames. After two relays were capped, two targets averaged 378 of 400 kbit/s. `thin-bursty` drifted by 10%. Its rows are in this file at cea024c3. |
| 2e3eb6c8 | 92203 to 92205 | all but the outside cases | `108 held, 24 with no evidence, 10 broken: P3 P5 P6 P8 P10 P11 P16 P17 P20 P30`. In a rush the worst pair missed 21%. After phones' guardians were killed, five pairs missed up to 10 frames of 60. After two relays were capped, targets moved from 327 to 400 kbit/s. |
| 6b502a44 | 91201 to 91203 | all parts | `113 held, 21 with no evidence, 8 broken: P3 P5 P6 P8 P10 P16 P17 P30`, and `cold`. But for P3, all were of timing. The rows of both are in this file at fdcbe96c. |
| b8c041c0 | 72101 | probes and power cuts, on an overloaded machine | `90 held, 40 with no evidence, 4 broken: P3 P82 P120 P121`. Transcripts lost lines. P109 and P110 held only with [a mend that was taken back](bug-long-handover.md). |
| bb2afc90 | 71101 to 71103 | all parts, on an overloaded machine, so that timing counted in 2 of 21 runs | `94 held, 33 with no evidence, 7 broken: P3 P8 P27 P82 P109 P110 P121`. Transcripts lost lines, `attendance` passed 7,835 of 8,640 rows for the whole, honest nodes [counted bad messages](bug-symbol-taken-for-a-file.md) in four of seven stories, and `office-capped` got 297 kbit/s. The rows of both are in this file at bf8af86d. |
| a85b432 | 43102 to 43104 | the first check, on cores of its own | `68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P25`. The added checks also broke P3. Three misses were not traced: a pair at 97.7% in `thin-bursty`, rates that moved by a fifth after two relays were capped, and 9 frames missed after twelve others restarted. Its rows are in this file at bb2afc90. |
| c352d88 | 32101 to 32103 | the first check | `68 held, 16 with no evidence, 7 broken: P5 P6 P8 P16 P17 P20 P30`. The added checks, with seed 32104, also broke P3, P13 and P39. It found an attendance that lacked the host's visit, [a short list of members](bug-list-short-after-a-rush.md), a slow recovery from a cut one way, [a rate cut as a cut heals](bug-cut-as-a-cut-heals.md) and [a phone without guardians](bug-phone-without-guardians.md). |
| 3cbffca | 15151 to 15153 | the first check | `67 held, 18 with no evidence, 6 broken: P5 P8 P11 P17 P20 P33`. The added checks, with seed 15154, also broke P3. It found [a dip with no fault](bug-faultless-dip.md). |
| 9466a86 | 7321 to 7323 | the first check | `69 held, 16 with no evidence, 6 broken: P5 P8 P17 P20 P36 P68`. The added checks, with seed 8642, also broke P3, P6, P10, P16, P30 and P31. It found [numbers used up](bug-numbers-used-up.md), [Ctrl-C's exit 1](bug-ctrl-c-exits-one.md) and [flashing cameras](bug-flashing-cameras.md). |
| f7cdc83 | 8431 to 8433 | probes, seeded runs and audit only | `65 held, 20 with no evidence, 6 broken: P5 P6 P8 P11 P17 P20` |
| 00bffc7 | 9541 to 9543 | the same parts | `66 held, 20 with no evidence, 5 broken: P5 P6 P17 P20 P76`. P76 was an error in setting the check up. |
| 703b46f | 11101 to 11103 | with a tester's own checks, on a busy machine | 54 held, 14 with no evidence, 23 broken |

## The rows

| no. | promise | at 70ccca85 |
| --- | --- | --- |
| P1 | Every frame that is played is byte-identical to what its source sent. Nothing is guessed. | held |
| P2 | Each source's frames are played in send order, and none twice, across restarts too. | held |
| P3 | No frame is played after its 150 ms deadline. Ever. | BROKEN: `lopsided-blind` |
| P4 | A frame that is dropped is counted as missed. | held |
| P5 | A receiver whose surviving paths have the capacity plays 98% of a source's frames on time. | BROKEN: `on-time`, `mass-join` |
| P6 | Within 2 s of a relay failing, that receiver is back to 98% of that source. | BROKEN: `recovery-pair`, `recovery` |
| P7 | Within 10 s of a change, no peer's upload exceeds its cap. | held |
| P8 | Within 10 s of a change, source rates stop drifting. | BROKEN: `drift` |
| P9 | Goodput does not collapse when many sources cross shared relays. | held |
| P10 | With 2% loss and slow peers, the tail of delay stays within the deadline. | BROKEN: `phones` |
| P11 | Against congested relays, rates settle and do not swing. | held |
| P12 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | held |
| P13 | A node that comes back with an old or empty disk catches up before it votes or answers. | held |
| P14 | Data that was confirmed as saved is never lost. | held |
| P15 | All this holds for 600 people in 12 regions with 40 cameras at 400 kbit/s, and for 1,000 in short runs. | no evidence |
| P16 | A node that starts or restarts, from any folder, plays and is played from 3 s on. | BROKEN: `join` |
| P17 | So too when many join at once, through a host with little upload. | BROKEN: `mass-join` |
| P18 | No second exceeds the cap, from 1 s after the node is told. Every byte counts. | held |
| P19 | A line that shrinks untold is respected within 10 s. | held |
| P20 | With enough upload in the meeting, a camera's target is its ceiling. | held |
| P21 | A camera is stopped (target 0) only while there is no room for it, or no place. | held |
| P22 | A target is 0, or between the camera's floor and its ceiling. | held |
| P23 | When upload runs short, all cameras are cut within about a second, and equally. | held |
| P24 | A change of tile size never stops the picture. | held |
| P25 | With no flags a node measures its line, and keeps within it. | held |
| P26 | Other traffic on a member's line harms nobody else, and that member's camera goes on. | BROKEN: `upload-first` |
| P27 | People in one office share one copy of each stream, with no setup. | held |
| P28 | Stalling lines, a longer path or a small MTU cut no rates. | held |
| P29 | A node that is short of processor time offers less, and others relay in its place. | held |
| P30 | A viewer with no time to ask again is protected, also when its guardians fail. | BROKEN: `phones` |
| P31 | A short downlink is thinned, then given thumbnails, then shed. Speech goes on. | held |
| P32 | About 1.2 Mbit/s of uplink carries a camera at 400 kbit/s. | held |
| P33 | Members behind home routers need only that UDP gets out. | held |
| P34 | A node does not crash, and its memory is bounded. | held |
| P35 | A node that runs keeps answering. | held |
| P36 | `leave` and Ctrl-C stop the node, with exit 0. | held |
| P37 | The meeting goes on without its host, and any member can invite. | held |
| P38 | A node keeps its identity as long as it keeps its folder. | held |
| P39 | The list of people has all who are there. The dead go, and the sides of a partition meet again. | held |
| P40 | A meeting lasts after everybody has stopped, with its link, chairs, orders, chat and attendance. | held |
| P41 | A link with DNS names outlasts addresses. | held |
| P42 | A damaged file or a full disk does not stop the call, and the node says so. | held |
| P43 | A torn or damaged record in the log is skipped, and costs nothing else. | held |
| P44 | A power cut leaves each file old or new, and what was confirmed is on the disk. | held |
| P45 | Exit codes are 0, 1 or 2, a failure prints one line, and one folder serves one node. | held |
| P46 | Flags win over the config file. | held |
| P47 | `netcheck` and port mapping tell, and mend, who can reach the node. | held |
| P48 | `sent` means that three other members have it on their disks. | held |
| P49 | A `sent` message survives the loss of its sender and any two others. Latecomers get it. | held |
| P50 | `delivered` means that everybody present has saved it. | held |
| P51 | A node keeps trying to send a message, across restarts and partitions too. | held |
| P52 | A message has its author's words and id, and is there once. | held |
| P53 | Everybody has the chat in one order, and a reply comes after what it answers. | held |
| P54 | The attendance has one row for each visit. | held |
| P55 | Its times are true: nobody who is there is shown as gone, and a crash shows within 30 s (90 s for a speaker). | held |
| P56 | Every node holds the same orders, and the later one wins, after a partition too. | held |
| P57 | An order that `tidemesh chair` reported as done survives a crash of the chair. | held |
| P58 | Nobody hears one who is muted, or sees a camera without a place, or gets anything from one who is shut out. | held |
| P59 | One who is removed, locked out or waiting gets no media, chat or list of members. | held |
| P60 | When the door is closed, those who are in stay in, and can come back after a crash. | held |
| P61 | A certificate lets its holder in, on later days too, and its name cannot be changed. | held |
| P62 | After `new-link` the old link serves those who were in, and leads others to the waiting room. | held |
| P63 | Only chairs give orders, and only the organiser appoints. No chair can remove another. | held |
| P64 | A dismissed chair's orders that stood are kept, and its later ones do not count. | held |
| P65 | The organiser's key can be backed up and handed over, and is not forgotten before that. | held |
| P66 | Cameras beyond the places wait in line, and a presenter always has a place. | held |
| P67 | Hands are listed in the order raised, and a chair can lower them. | held |
| P68 | Each publish gets one answer, in order, and a new stream counts from 0. | held |
| P69 | A client gets only what it watches. | held |
| P70 | A stalled client stalls nobody else, and is told what it missed. | held |
| P71 | A bad request is refused in one line and changes nothing. A track has one publisher. | held |
| P72 | The API's clock, deadline and status are true. | held |
| P73 | A request for a key frame reaches the camera, and a client can watch its own node. | held |
| P74 | With `publish` and `watch`, frames come out exactly as they went in. | held |
| P75 | `watch` and the page never show a frame whose reference is missing. | held |
| P76 | kill -9 costs a recording about a second. No file is replaced, and everybody sees who records. | held |
| P77 | Without the invitation nobody can join, read or inject, and replays have no effect. | held |
| P78 | A node is no amplifier: rubbish gets no reply, and a knock no more than itself. | held |
| P79 | A recorded meeting cannot be read with an invitation or identity that is stolen later. | no evidence |
| P80 | A member cannot forge, alter or replay another's frames, announcements or orders. | no evidence |
| P81 | One member cannot cut cameras, swallow streams, flood others or fill the directory. | no evidence |
| P82 | No honest member is blamed: nothing is counted as corrupt or bad, and nobody is shunned. | held |
| P83 | Only its user can read the state folder or reach the API. | held |
| P84 | Logs hold no secrets. | held |
| P85 | The page is on loopback, behind its token, Host and Origin. | held |
| P86 | The page carries on when its node stops, freezes or restarts, and after a reload. | no evidence |
| P87 | A missed part of a shared screen is blank, and never old. | no evidence |
| P88 | A guest gets the four promises, and obeys the chairs, like anybody. | held |
| P89 | A guest whose host goes loses about a second. Guests take at most 70% of a host's upload. | no evidence |
| P90 | A guest cannot use its host's node, and a host cannot forge frames to or from its guest. | no evidence |
| P91 | The Windows and arm64 programs are full members, and the relay service restarts by itself. | no evidence |
| P92 | A guest who is appointed has all of a deputy's controls, after a reload and at another host too. | held |
| P93 | A guest chair's order is confirmed only once a member other than its host holds it. None counts that it gives after its dismissal. | held |
| P94 | A host cannot give an order in the name of a guest who chairs. | no evidence |
| P95 | A guest that is removed, muted or kept out stays so at a host that missed the order. | held |
| P96 | The attendance marks a visit that a member allowed against an order, and the chat marks authors who are removed. | held |
| P97 | Wrong certificate files stop a web door's start. A renewed pair is taken up within 3 s, and the last good one stays meanwhile. | held |
| P98 | A node whose UDP does not get out turns to a web door after about 3 s, through a proxy too, and goes back once UDP works. | held |
| P99 | A stranger at a web door learns nothing of the meeting, and cannot take the door's processor, memory or upload. | held |
| P100 | A tunnel reaches only members. | no evidence |
| P101 | *Record* goes on when the page is closed, replaces no file, and leaves one that plays after a crash. | held |
| P102 | The recorder warns when a guest's line drops while its microphone is on. | held |
| P103 | Up to 16 open microphones are all heard and recorded. Of more, the chairs' and the six loudest are. | held |
| P104 | Only chairs are given the overview. It says who hears or sees badly, and why. | held |
| P105 | After a yes from `chair check` there is room for everybody, with every camera at its full rate. | no evidence |
| P106 | A call's report is saved every 15 s, needs no running node, runs no script and fetches nothing. | held |
| P107 | Of two orders that have crossed, the stricter holds everywhere, and the chairs are told. Of two titles, the later holds. | held |
| P108 | Beyond a cut, somebody who came before a lock stays in, and somebody who came after it does not. | held |
| P109 | No message or visit is ever dropped. A node that leaves hands them over, or fails and says so. | held |
| P110 | `attendance` is whole, or says that it is not and exits 1. | held |
| P111 | `remove --hide` takes a member's messages out of sight everywhere, and leaves them on the disks. | held |
| P112 | What 0.1.0 and 0.2.0 stored opens whole. | no evidence |
| P113 | Three doors take 50 guests a second, in a meeting of thousands. | no evidence |
| P114 | Each person has one vote. The later ballot counts, once, also at another host or from an old folder. | held |
| P115 | All who are in touch get the same result, after a cut too. | held |
| P116 | A ballot that is confirmed is on its node's disk. | held |
| P117 | A ballot cast over 5 s after the close does not count, nor that of a voter who was removed before it. Both are shown. | held |
| P118 | `tidemesh vote` prints the whole result, or fails. | held |
| P119 | Nobody can alter a ballot, or cast one for somebody else. | no evidence |
| P120 | Only the captioner's captions count, and the waiting room gets none. | held |
| P121 | A transcript has each line once, in order, and needs no running node. A node that was late or cut off gets them all. | held |
| P122 | A recording gets subtitles, and a speech engine that fails gives `[…]`. | no evidence |
| P123 | A file that is *Sent* outlasts a power cut, and the loss of its sender and any two others. Latecomers get it. | held |
| P124 | A download is exactly what was sent, or fails. | held |
| P125 | A node keeps trying to send a file, across restarts and cuts. | held |
| P126 | `get` overwrites nothing, and takes no name for a path. A file that is empty or too large is refused. | held |
| P127 | Only those who are admitted get a file, and nobody gets a hidden person's. | held |
| P128 | A file takes only what the call leaves of each line. | no evidence |
| P129 | A caller needs the PIN, and neither hears nor is heard before admission or after removal. | held |
| P130 | When the bridge's node restarts, callers come back as the same people, even through a locked door. | held |
| P131 | A caller is in the attendance, and at most three digits of their number leave the bridge. | held |
| P132 | Somebody whom a client brings in stays the same person, and is heard only while admitted and unmuted. | held |
| P133 | Somebody on a field line hears and is heard once admitted, after the bridge's restart too, and never before that or after removal. | held |
| P134 | A field line works at 128 kbit/s and 600 ms, about a second behind. | no evidence |
| P135 | A transcript has the latest call's lines, of every captioner, and with `--all` every call's. | held |
| P136 | What a captioner types during a break in its connection, or just before a reload, is sent afterwards. | held |
| P137 | A transcript that lacks lines says where, and the command fails. A guest gets the whole of it from its host. | held |
| P138 | Capitals do not matter in a choice or a name, and accents only where they tell two apart. A digit is never taken for another. | held |
| P139 | A caller who is in has one vote, and is told only what was counted. | held |
| P140 | A pasted file waits for *Send*. | no evidence |
| P141 | A node that leaves stays for as long as others are still fetching its chat and visits. | held |
| P142 | A field line keeps within 40 kbit/s each way in any 2 s. | no evidence |
| P143 | *Leave* ends a typist's open line, and sends it. If it cannot, the lobby says so, and joining again sends it. | held |
| P144 | A typist whom a chair replaces is shown the line that was still open. | held |
| P145 | On a field line the page says why cameras are off, that a file needs a minute or more, and that a round trip is over 2 s. | no evidence |
| P146 | The log and the history take at most 4% of the uplink of a node that sends or receives media, or 16 kbit/s. | no evidence |
| P147 | A call of several hundred settles within seconds once a cut has healed. | no evidence |
| P148 | Members warn each other of a relay that spoils symbols, and liars can keep work from only a quarter of the relays. | no evidence |
| P149 | A visit's `end` says how sure its time is: `left` is exact, `last heard` up to half a minute late, and `or later` never late. | held |
| P150 | `attendance` warns of a silent node that may hold more visits, until it has brought them. | held |
| P151 | The chat and the attendance do not pass for whole while a member who is back has more. | held |
| P152 | Letters typed in the chat turn no microphone or camera on, and arrow keys do not change the door. | no evidence |
| P153 | A host passes a guest's large frame on as it comes, but none can be played before its signature has passed. | no evidence |
