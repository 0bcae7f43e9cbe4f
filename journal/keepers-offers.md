# A block lists only what a majority holds

[The keepers](keepers.md) first accepted a block once all that it lists was on their disks. This entry says why that was not enough, what replaced it, and which older machinery went with it.

## The problem

A keeper who missed a call, and whom no chair has admitted, [may not read it](../docs/security.md#earlier-calls). It was let off with a stub. So *saved* could mean one disk, and oracle seed 1240 lost such a disk and exited 3 for good. Nobody signs a stub either, so one made-up stub failed every chair's answer.

| design | why not |
| --- | --- |
| Accept only with bodies | A block that one keeper has accepted as a call ends may have been decided, so the next majority must decide it again. If that includes somebody who may not read it, the chain stops for good. |
| Give keepers whatever is pending | After an upgrade that is the whole history, and a newcomer can be a keeper within a second. |
| Give them what was written while they were keepers | It has no stall and little leak, but it breaks the rule that people get only the calls that they were in. |
| Seal the body to the organiser's key | Right on both counts. But a full batch of ballots then fits no letter, an upgrade doubles the history, and only one key can get anything back. |
| Say beside each decided block whether it was held | Two leaders can say different things of one block, and a reader may hear only one. |
| **Offer first, and list what a majority then holds** | Chosen. It costs a round trip, and an entry that no majority may read stays pending. |

Only the last was built. The price is real: a day with no majority is just the day that most keepers missed, so its words stay pending until a chair admits enough of them. A close would have left such ballots out, so it now refuses and names whom to admit.
After a root the organiser keeps alone until it has listed all that it holds. So an upgrade or a carry-on saves everything, whoever may read it.

A stub now counts only if its id is saved, and the epochs by which `remove --hide` dropped stubs are gone. A stub can still lie about its section or its question, so a chair waits for every body that a link may have, and a close minds every stub that was saved while its vote was open.

## Receipts

The offer's answers say who holds each entry, so the block carries that as one byte, and authors no longer ask three members themselves. `sent` still means three other disks: the leader waits up to a second for four keepers.

| | before | after |
| --- | --- | --- |
| a vote of 400, bytes for each voter and member | 413 | 376 |
| memory for each visit under churn, in bytes | 3,239 | 3,175 |

The second is in blocks and not in receipts, so its test's bound stays at 3,600.

We first let the count stand for good. A ballot that was cast while one of four was paused then said *only 3 computers* for ever, and a call's first message stayed `delivered`. So the leader lists the latest entries again when more keepers can hold them. `delivered` had meant everybody present, which no block can say.

## What a display waits for

`reunion`, `returns`, the mesh's `brings_history`, the fetcher's witnesses and hops, and the chat's waits on gaps all served `chat_complete`. We guessed that one question to the leader at each start could replace them.

- Asked as a verdict asks, it went wide whenever the keepers were silent, and captions on lines of 400 kbit/s stopped coming.
- Asked once, with retries up to 8 s apart, it still filled the leader's 2 kB/s among 60 nodes: 137 answers in 20 s. The leader then compared with nobody, and had 18 of 60 visits after 86 s.

Now each answer in a walk says how long that member's chain is, which costs a byte or two and no message. A display no longer waits for entries that were only pending beyond a cut.

## Wrong answers that others found

- **A ballot that was saved after its vote's stop was confirmed,** 5 times in 49 on real processes. The command went by *saved* and the page by *saved in time*, and the oracle asked only the page's way. One function now says it, and the oracle asks both ways. That at once found a second way in, at seeds 20075 and 20123: carrying on from before a stop forgets the stop, though the close stands. And a third, at seed 30161: after that, a node whose damaged log had lost the close showed its late ballot as saved. A folder with a loss now confirms no ballot.
- **A vote that an earlier release had taken at 1 to 4 closed at 1 to 0.** No keepers had saved those ballots. Such a vote now waits for all who were in since its question, or names them.
- `attendance` had stopped minding a gap in a host's batches. It exits 1 again, as its manual says.

Changed timings also turned up an old fault, at seed 36200022 of `Drawn`: a node that waited for a lost page of a roll took itself to be in for ever, while all others kept it at the door. A chair's *turned away* now ends that wait.

## What it was held to

With the last change the oracle has played only 200 fresh seeds, between 40001 and 40220, and none failed: 99,680 confirmed writes and 2,961 closes. Of 280 from 30001, before that change, only 30161 failed.

Later it played seeds 620001 to 621000, with tallies of speech and before ballots were pushed towards the leader: 528,522 confirmed writes, 2,651,539 whole answers, 284,985 others and 14,351 closes.
One failed, 620335, by [a fault of the oracle](eased-tests.md#with-tallies-of-speech), and passes with that mended. At 13d42222, with that push, 150 more from 730001 on all held.

Saving a message among 100 takes 0.33 s, against 0.25 s before the offer. Among 600 it has not been measured again. It took 0.35 s, a ballot 0.6 s and a whole answer 0.2 s, or 1.2 s if all asked at once.

## Lines

We had hoped to get `src/meeting` and `src/keepers` from 24,377 lines to under the 22,435 of 374181e1. This work deleted 1,007 and added 912, and working groups came meanwhile, so they have 25,243.
The guesses were smaller than we thought, and the keepers take 2,744 lines by themselves. `Soundness` lost only its rule on sound members: the rest reads conditions that folders have stored.

What could still go:

- `Handover`, about 300 lines with its part of the fetcher, if a leaver only waited until all that it holds is saved. It would then hand nothing on in a call with no majority.
- The receipts for orders, about 500 with `OrderCustody`, if blocks listed all orders. A chair on the small side of a cut would then never hear that an order is safe.

Neither is a guess that the keepers replace, and both together would not be enough.
A second search found no function without a caller, and none of the 18 guesses. **So the goal is missed,** at about 25,500 lines. About 800 of those are working groups and private words, which 374181e1 did not have. [A third search](lines-of-the-record.md) lists every part.

## How long an answer waits for three copies

It waited 3 s. On a busy machine, among four members with slow disks who had just met, a ballot was then answered with "fewer than three". 
A trace of the leader, with 300 ms for each write, showed why. A newcomer's first answer waits for its disk, behind the small files of its start, for about 3 s. The block that names it, the new promises and the block that lists the ballot then take 0.6 to 1.3 s each.
In 13 runs a ballot took 0.9 to 2.4 s. If its own block goes first, it needs one more, and that passes 3 s. So the wait was too short for what it awaited, and no state is stuck.
It now waits up to the 10 s that the changelog names. A caller's ballot had no such wait, and now has the same rule, for up to 8 s.
