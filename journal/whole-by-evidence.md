# Whole by evidence

*[The keepers](keepers.md) have replaced this design. Its code is in 374181e1.*
**Problem.** An answer was called whole when no timer was running, and seven places judged that. Testers got a closed vote with the wrong winner, 20 of 1,001 ballots, and partial chats after cuts, all with exit 0. Three earlier mends had each left a corner ([bug-whole-as-a-cut-heals](bug-whole-as-a-cut-heals.md)).

**Rule.** An answer that is called whole has all that any known run took before the question. [docs/history.md](../docs/history.md) has the design.

## Options

Only the last of each table was built. The others' figures are estimates.

| for a live run | |
| --- | --- |
| Signed high-water marks, renewed | An old mark looks like a quiet author. Renewing 1,000 every 10 s takes about 80 kbit/s of each node. |
| Ages, passed on with every walk | About 13 kbit/s a section, whether or not anybody asks. A toy model needed 45 s among 1,000. |
| One wave whose result goes back down to all askers | Cheapest when hundreds ask, but each must prove that the wave began after its question, which takes two rounds. |
| **A wave and its echoes for each asker** | Nothing is sent unless somebody asks. Runs cross only the edges of a tree. Waves share letters. |

| for a run that has ended | |
| --- | --- |
| Whoever takes its handover says so | When all leave at once there is no taker, and the next day's answers would name them all. |
| **A seal that lists its ids** | One more entry for each run, and 8 bytes for each thing that it took. |

**A node that never returns.** Age alone will not do: three who left early and are first in on the next day would call their part whole. So a run is left out only if somebody saw it go and more are here than silent, or if a whole later call was held without it. That is a judgement and no proof.

**Alone.** The last to stay, who has seen every seal come, is whole: otherwise each ordinary call would end in a warning. So is a chair who has never known another node. Any other node that is alone is not.

## Measured

In virtual time, with nodes 25 ms apart on 5 Mbit/s, one seed, and at least 20 questions a row. Every answer was whole. Before, an answer took no time at any size, because nobody was asked.

| nodes | loss | ask at once | median | longest |
| --- | --- | --- | --- | --- |
| 5 | 0 | 1 | 0.15 s | 0.2 s |
| 5 | 1% | 1 | 0.15 s | 0.95 s |
| 100 | 0 | 1 | 0.3 s | 0.35 s |
| 100 | 1% | 1 | 1.3 s | 1.75 s |
| 100 | 1% | 20 | 2.1 s | 2.95 s |
| 100 | 1% | 100 | 2.85 s | 3.5 s |

Loss costs most: a lost letter holds its branch up for 0.4 s.

### Among hundreds

One seed, with no fault. A node at first echoed only when all of its branches had ended, or when it was asked again. From 250 ms on it now echoes each run as it comes.

| nodes | echoes | loss | ask at once | median | longest | not whole |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | when asked | 0 | 1 | 1.75 s | 5.5 s | 1 of 20 |
| 600 | when asked | 0 | 1 | 8.85 s | 9.8 s | 12 of 20 |
| 300 | as they come | 0 | 1 | 1.25 s | 4.1 s | none of 20 |
| 300 | as they come | 1% | 1 | 1.6 s | 9.95 s | at least 1 of 20 |
| 300 | first, in bounded turns | 0 | 1 | 1.0 s | 2.35 s | none of 20 |
| 300 | and to spare parents | 0 | 1 | 0.6 s | 0.95 s | none of 20 |
| 300 | and to spare parents | 1% | 1 | 0.9 s | 1.6 s | none of 20 |
| 300 | and to spare parents | 1% | 60 | 1.95 s | 4.55 s | none of 60 |
| 600 | and to spare parents | 0 | 1 | 7.95 s | 9.9 s | 4 of 20 |
| 600 | and a full anchor is left | 0 | 1 | 0.3 s | 0.35 s | none of 20 |
| 600 | and a full anchor is left | 1% | 1 | 0.65 s | 1.1 s | none of 20 |
| 600 | and a full anchor is left | 1% | 20 | 1.05 s | 1.55 s | none of 20 |

The times are of whole answers. [Both causes](bug-starved-echoes.md) lay in one node with hundreds of links.
[The root of both](bug-full-anchor.md) was that everybody kept that node as an anchor. The last three rows are of a meeting that had gathered before that was mended.

### Under faults

200 fresh seeds of `DrawnAnswers`, from 610001, held, and so did 1,000 from 7320001. With 10 of 600 cut off and three nodes asking all the time, 314 answers were whole, and none of them lacked anything. With ten asking, that trial was too slow to finish. Three seeds of real nodes under load were judged by a checker from before a close named its ballots, and it passed none.
Seed 90417 kept a title whose chair had been told that it might not stand. In 71203 and 71811 it took a late change's second row for a second vote. Without those rows it still wanted five ballots counted that were not; the two that were traced came from beyond a cut that the close named.

## What failed

- A loss was at first always noted in the log. A file that was moved away and put back then stayed a loss. Now only damage to the log is noted, since the history's file goes on showing its own.
- A drawn meeting, seed 122, had a crashed run sealed from a history that was damaged since. Such a run now stays open.
- A tester of this change cut two of five off in a vote, until the call ended. On the next day they were left out, and the wrong winner passed for whole. Now a run counts while the latest question is of its call, and is named in a note after that. An older question's result can still lack its ballots, with exit 0 and that note.
- On a busy machine a live node was called silent after 5 s. By reading, that test had killed it before its first write and then given it a history, which passed for a lost log. That now takes a visit in the history. Besides, one that the mesh still lists now gets all 10 s, and one that is heard makes the answer partial.
- `file get NAME` at first exited 3 with the file saved. That read as a lost file after any crash.

## Left

- The flags `chat_complete` and `attendance_complete` still rest on the waits for members who are back. No verdict uses them. To drive them by waves, every open page would start one whenever anybody came back, which among thousands is always. To delete those waits with nothing in their place would make both flags true on a part after each healed cut, and programs that were written for 561f9996 go by them. A later search for dead ones found none: each wait still feeds those flags, and `new-link` and `dismiss` wait for one of them.
- Echoes are not signed.
- The list of people and the report of a call have no verdict.
