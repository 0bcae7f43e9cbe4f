# Why the record is not smaller than it was

The goal was that what `src/meeting` did at 374181e1 should take fewer than its 22,435 lines, once [the keepers](keepers.md) had replaced the guesses. **It is missed.**
Lines are counted with blanks and comments: `cat $(find src/meeting src/keepers -type f) | wc -l`.

| | all | without the features that are new since 374181e1 |
| --- | --- | --- |
| 374181e1 | 22,435 | 22,435 |
| f408de69 | 25,512 | 23,991 |
| 9ef58acd, after this work | 25,186 | 23,691 |

The last column leaves out only whole files: the first two rows of the next table. Those features also have lines in shared files, which we did not count apart. Minutes never lived here.

## What each part is for

| part | main files | 374181e1 | 9ef58acd |
| --- | --- | --- | --- |
| new: working groups, interpreters, private words, a chair's deadline | `room_orders`, `private_words`, `audience_kinds` | 0 | 845 |
| new: who may read earlier calls | `readers`, `stubs`, `backfill`, `calls`, `first_seen` | 0 | 650 |
| the keepers: Paxos, the leader, reads, recruiting | `src/keepers`, `keeping/` | 0 | 2,765 |
| whether an answer is whole | `meeting_verdict`, `meeting_keepers`, `soundness` | 1,976 | 431 |
| the bytes of entries, messages and files, of every release | `entry`, `*_kinds`, `fields`, `saved` | 2,163 | 2,210 |
| which orders hold, and giving them | `ledger`, `chairs`, `orders`, `log`, `floor` | 3,769 | 3,760 |
| who is in after a lock or a new link | `clearance`, `doorkeeper`, `badge_book`, `roll_call` | 2,621 | 2,571 |
| spreading the orders, and catching up with them | `replicator`, `outbox`, `freshness`, `catch_up` | 2,175 | 2,182 |
| copies of orders, and handing over on leaving | `custody`, `order_custody`, `parting`, `handover` | 1,033 | 924 |
| storing and spreading the history | `archive`, `exchange`, `fetcher`, `walk`, `transcript` | 2,535 | 2,404 |
| the attendance, and dates under wrong clocks | `attendance`, `own_visit`, `guest_book`, `watcher` | 2,362 | 2,458 |
| votes | `votes/` | 1,245 | 1,300 |
| captions | `caption_book`, `caption_terms` | 538 | 578 |
| who is here, and the views | `roster`, `quiet_guests`, `guest_counts`, `view` | 1,233 | 1,247 |
| the switchboard | `meeting` | 785 | 861 |

The review had reckoned on 2,000 lines deleted and 1,300 added. The deletion came to about 1,800, in the verdict, the receipts and the fetcher. The keepers took 2,765.
And they touch little of the rest: some 9,000 lines are about orders and the door, which must work on the small side of a cut, and so can rest on no majority.

## What was searched

We read all of `src/meeting`, with a list of the review's 18 guesses. None is left: `continuity`, `run_book` and `run_book_old` are gone, and `meeting_verdict` and `soundness` have lost theirs.
A count of each declared name's uses found no function without a caller and no unused member. A search for repeated runs of four lines found 215 pairs, of which 213 are alike only in shape, as lists of constants are.

## What went

It is all plumbing: 793 lines out, and 467 in. No test was changed.

- Some sixty look-ups each spelt out what a missing key means. `peek` and `find_in` say it once, and `filtered` and `pieces_of` do the same for loops that copy.
- The log and the history had a reader each for damaged files, both with the rule on planted records. Now there is one.
- The marked ends of a message, the packing of bytes, the limits on a user's rate, and the 5 s by which dates may differ were each written three to seven times.
- The rows of a roll and of its amendments, and the void orders of all chairs, have one walk each. An entry's subject is a table.

On seeds 880001 to 880003 the oracle's counts are the same before and after, to the last answer: 1,423 confirmed writes, 4,898 whole answers, 989 others and 77 closes. Seeds 881001 to 881051 hold too.

## What looked needless, and is not

These were weighed by reading. Only the first was tried.

| candidate | lines | what would be lost |
| --- | --- | --- |
| the two rules on old copies in `Run::may_have_more` | 12 | We deleted them, and put them back. With no node running, a folder that has no block is judged by them. A host that outlasted the reader, crashed and came back from a backup would make a short transcript whole. |
| `Handover` | 330 | On a day with no majority, nothing else takes a leaver's words off its disk. To ask the keepers whether a node is the last holder would fail each such leave, or excuse it. |
| `Custody` and `OrderCustody` | 520 | Blocks list only questions, closes and namings of a captioner. A removal on the small side of a cut would never be called safe. |
| `Parting`, beside those | 145 | It is the nearest to a second mechanism. But a receipt does not say that its giver stays, and two who leave at once would count on each other. |
| receipts for a close's pages | 10 | The keepers save those too, but only the receipts hold back the chair's confirmation until they are safe. |
| hearsay on guest counts | 260 | It decides no verdict. But in a rush of thousands the head count would trail by many seconds. |
| gaps in an author's numbers | 50 | They name whose pending message is missing, which no block can. |
| the lull before a close | 10 | Ballots that are on their way would be late. |
| the rules of 0.1.0 and 0.2.0 | about 400 | Their entries are signed, so no migration can rewrite them. |

The sizes in that table are estimates. All of them together would be about 1,700 lines, so even without the new features the goal would need most of them.

## What could get there

Both are redesigns, and neither was built.

- The log and the history each have their own reconciliation, pushes and catching up: `comparison`, `replicator` and `catch_up`, against `walk`, `exchange` and `fetcher`. One for both might save 600 lines.
- If a lock or a new link needed a majority, a block could say who was in. Most of the door's 2,571 lines would go, but a chair could then not lock during a cut.
