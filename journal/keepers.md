# A few named keepers decide what is saved

[docs/keepers.md](../docs/keepers.md) has the rules. This entry has the reasons, the figures, and what is left to do.

## The problem

Any node could accept a write, and a reader claimed that no unseen write existed. [No rule can decide that](bug-both-missed-a-call.md), and 18 guesses about dates and head counts stood behind the claim.
Each mend traded a wrong exit 0 for a needless exit 3. A vote could [close at 1 to 0 that stood 1 to 4](bug-last-finds.md), and on three ordinary days with closed lids 39 of a chair's 48 reads exited 3.

## The oracle came first

`tests/meeting/oracle.h` knows only what users are told. `DrawnWeeks` plays twelve calls a seed, of 2 to 9 members, with votes, cuts, sleeps, crashes, absences, stalled disks, wrong clocks, and empty, damaged, copied and old folders.

| | seeds that fail | answers that are whole |
| --- | --- | --- |
| 374181e1, seeds 1 to 200 | 30: 26 closes, 4 reads | 48,486 of 187,919 (26%) |
| the keepers as first landed, seeds 1001 to 1300 | 1, and none by a wrong answer | 772,532 of 858,523 (90%) |
| the keepers as finished, seeds 6200001 to 6201000 | 0 | 2,570,508 of 2,854,830 (90%) |

The 1,000 confirmed 515,602 writes and closed 14,438 votes, and the organiser carried on 380 times. They took 56 processor-minutes.
Those 300 seeds confirmed 130,886 writes and closed 4,472 votes, and the organiser carried on 127 times. Seed 1240 ends with a needless exit 3: the only disk that held four messages is put back from a backup, and their stubs outlive `carry-on`.

The old code was judged leniently: only writes with three receipts counted as confirmed. The new is held to every confirmation, and to visits too. Its stories also gather everybody at each fourth call, and then demand a whole answer, so the two shares are not of quite the same stories.

The oracle gives way in three places, each of which the answer itself shows. A date in `as_of` is allowed the error of the fastest clock. An answer that covers only the reader's own calls need not hold others.
And once the organiser has carried on, which the stories do only when all are there and lost disks have left no majority, it forgets what that node lacked.

## The designs

Only the chain was built. The others were weighed on paper.

| design | for | against |
| --- | --- | --- |
| Each keeper gossips its own signed lists of ids. A register beside them decides closes and changes of keepers. | No leader. Sets merge, so nothing forks. | Five lists for every message go to every member and stay on every disk: about four times the chat's own bytes, where a thin line has 2 kB/s. A close needs a second protocol to stop the lists, and a change of keepers a third. |
| Writers ask keepers for receipts, and readers walk them. | No new entries. | 600 voters dial five nodes during a call, and two strict NATs cannot link at all. Only the writer learns what is saved, and nothing on a disk shows that a call ended whole. |
| **One chain of write-once registers** | One list, and one mechanism: saving, stopping a vote and changing keepers are all blocks. Order in the chain says which ballots came in time, so two chairs find the same result. Any folder shows up to when it is whole. | It needs a leader, whose crash holds up saving for 1 to 3 s. |
| A Raft library | Well tried. | Those in C++ bring their own threads, clocks and sockets, and our entries already spread by themselves. The core here is 1028 lines. |

## Choices within it

- **A keeper is a key and a disk.** A node that may have forgotten a promise draws a new disk, and is simply another node. So there is no recovery protocol: it is recruited like anybody. Damage to the history alone needs no new disk, since the pledge shows how far the chain went, and the node's promise is of no use until it has that far again.
- **Entries reach the disk before the pledge that lists them.** Writing both at once would save one write. But a crash between the two files could leave a block that must be recovered and whose entries nobody has.
- **A call ends by who was present, and not by a date.** Each block says which keepers answer. If those who are present in the last block, and are not here, are no majority, that call cannot be going on. This only chooses between exit 0 with `as_of` and exit 3: the answer is right either way.
- **The keepers do not shrink to the last one out,** unless the others are newcomers. Whatever one node can save alone needs that node the next day, which is 10% of days. No lease or proxy gets round that: the next day's majority cannot know whether it was used. The price is that a chair who is last out, with no relay, can read but needs `--now` to close a vote.
- **Weights.** With five equals, three members who close their lids within a second look like a cut to the chair and the relay. With two votes each those two are a majority. That costs little: 1.0% of 20,000 drawn days lack a majority, against 0.9%. Three equals would lack it on 2.8%.
- **A stop is a passing request, and no entry.** As an entry it could be listed days after the chair had been refused, and stop a vote that all took for open.
- **Blocks carry only the leader's signature.** A majority's would add 195 bytes to a block of 145, and Paxos would still not bear a keeper that lies.

## What went wrong on the way

- Followers first took a leader for gone unless the last block marked it present. Each morning's leader is not, so they unseated each other for ever. `DrawnKeepers` found that at its first seed.
- The leader's requests first shared the meeting's 4% of the uplink, and each block went to a keeper twice. On lines with a pace of 16 kbit/s that held chat up for over a second. The leader now paces itself, by as much again.
- With blocks up to 20 a second, a vote of 400 cost each member 527 bytes a voter, against 384 before. With a burst of three and then 0.4 s between blocks it is 413. The test's bound went from 400 to 430.
- Blocks are entries too. Under churn a visit costs each node 3.2 kB of memory, against 2.6 before, and `sim.Memory`'s bound went from 3.0 to 3.6.
- A lone folder of 0.1.0 or 0.2.0 first named itself keeper, since its visits are of an older kind and it seemed never to have had company. `EachDiskOperation` found that.
- A ballot whose first pushes were lost waited 3 s for a walk, and missed a close. A member who is asked for a receipt now fetches what it lacks.
- When all left at once, the leader dropped the others and marked itself present, 100 ms before it went too. So they were left with a call that seemed to go on. A leaver now waits that long to hear who else is going.
- `caption` exited 0 for a pending line. To fail for any line that was ever pending would fail a captioner who is first in, so it asks again about each at its end.
- `carry-on` at a lone node with a damaged log exited 1, though it had worked: a loss with nobody to ask was judged at once.
- The new kind of entry first had the number of another. A `static_assert` now checks those.

## What is next

The stubs, the receipts and the old waits have [an entry of their own](keepers-offers.md).

1. Nothing has been measured among 600 real processes. [Smaller meetings have been checked](keepers-on-real-processes.md).
2. A changed node that was ever a keeper can fork the chain with a longer line. A majority's signatures on the blocks that change keepers, and ranking lines by those changes, would confine that to present keepers.
3. Only the organiser's key writes roots. A chair could, were a root an order that a dismissal can void.
4. Keepers need direct links to the leader. Two behind strict NATs could pass requests through a third, as receipts do.
5. A snapshot of a keeper's whole disk is still not noticed (`known.disk-snapshot`).
6. Every block stays for good, at about 145 bytes and 8 for each id, and a newcomer fetches them all.

## Details that the manual leaves out

A call has **ended** for a node if the keepers who were present at the last block, and are not here now, are no majority. So it ends as people leave or close their lids one by one, and a chair who is last out or first in gets a whole answer.
If most of the keepers fall silent within a second or two, that cannot be told from a cut. A copy of a folder counts no call as ended until it has met a majority, and a damaged one shows its ballots as pending until then.
A verdict takes 10 s at most. The list of people is of now, and is whole unless a majority may be going on out of reach.

- One who goes is replaced if anybody as good is there. Otherwise it keeps its place for the next call.
- A newcomer who goes hands its place back to a chair, relay or regular. So the call after a meeting's first needs whichever of those stayed longest, usually the chair.
- Among an even number, the first has two votes. In a call of two, that is the chair.
- If two of five are chairs or relays, each of those has two votes. Together they are a majority.
- Those who are present are always a majority of the new list.

One keeper, the **leader**, proposes. It first **offers** the ids, and lists only those whose bodies a majority then has on its disks. For up to a second it waits for four keepers, so that three others than an author have each. With fewer, it lists the latest again once more are there.
A keeper accepts a block only once the chain before it is on its disk. It writes each promise and acceptance to its log as a **pledge**, before it answers.
A decided block is an entry of the history, so every node has the chain, and tells from it what is saved.

**A read** sends a nonce, and is whole once the node holds every block up to the head that comes back, with all that those list.
**A close** first reads, and waits until ballots have stopped coming. It then has the keepers stop the vote, and counts the ballots up to that block. If its chair fails in between, any chair's node finishes it.

Blocks come at once while they are few, and otherwise 0.4 s apart. Those that list only visits wait for some seconds. Among over 256 nodes a ballot is also pushed towards the leader, and its block is pushed back.
