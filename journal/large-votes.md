# Saving among 600, during a call

**The problem.** Saving should take under 1 s and a whole answer under 2 s, among 600 and during a call. The figures for 600 had been taken with no media, equal paths and one writer at a time:
0.43 s for a message, 0.65 s for a ballot and 0.2 s for an answer. `bench_record_in_a_call` asks the simulated daily call itself. In 5 s it has 20 members write and 20 read. In the next 5 s all 600 vote, and 5 s later all read at once.
A ballot then took **8 s,** and the command gives up after 10.

**The goal is still missed for a crowd.** All figures are of seed 7322, one run each, as median / 90% in seconds. *Saved* is the moment at which the writer's node holds the block; `vote` may wait longer, for three copies.

| the daily call | a message | a whole answer | a ballot, as all vote | an answer, as all ask | pairs served |
| --- | --- | --- | --- | --- | --- |
| before | 0.97 / 1.58 | 0.55 / 1.86 | 8.1 / 9.7; 19 not within 10 s | 2.6 / 3.6; 132 not within 5 s | 99.99% |
| now | 0.36 / 1.16 | 0.28 / 0.69 | 3.0 / 3.7; the last 9.7 | 2.0 / 3.1; 20 not within 5 s | 99.98% |

Other changes to routing lie between those two rows.

## Where the time went

The same 600 with one camera, which takes a quarter of the time to play. The stages are as the organiser's node, a keeper, saw them.

| each row adds to the last | a ballot | to the keepers | among them | back | a message |
| --- | --- | --- | --- | --- | --- |
| before (with 5 s more of warm-up) | 7.9 / 9.6 | 2.0 / 4.6 | 1.9 / 2.7 | 3.4 / 5.3 | 0.64 / 0.96 |
| a ballot is pushed towards the leader and round the keepers; a block to four partners | 2.4 / 4.2 | 0.07 / 0.14 | 2.0 / 2.6 | 0.2 / 2.1 | 0.74 / 1.17 |
| **a block to as many as the pace carries in 0.2 s; blocks with words 0.4 s apart, not 0.7** | 2.4 / 3.1 | 0.07 / 0.13 | 2.1 / 2.7 | 0.25 / 0.40 | 0.43 / 0.84 |

Every ballot goes to every member, by *have* and *want*, within 4% of each uplink. That takes seconds, and a ballot's way to the keepers and its block's way back both waited in it.
The stages show what the two pushes gain, each by itself. The shorter gap shows in a message's time among the keepers: 0.47 s before, and 0.15 s after. The way round the keepers was not measured by itself.

All this applies only among over 256 nodes, and only while words are written. Smaller meetings have no such backlog by this arithmetic, but were not measured with it. **No test of `./dev test` has that many nodes that write.**

## What failed

In the rush each offer of 96 ballots lasts its full second. A majority has each ballot by then, but no four keepers have all 96. So the keepers save 96 a second, and 120 come.

- We guessed that a keeper's request for what it lacks waits behind gossip, and had the leader push those. That gave 2.7 s.
- We guessed that keepers' answers wait behind the ballots that go round, and gave those a lane of their own. That gave 2.2 s, and 2.5 s with both. Neither was kept.

Why a keeper lacks some for so long is not known. Look there first. To end an offer at a majority would be quicker, but its block would name too few holders, and voters would wait for their three copies instead.
A few voters still wait 10 s, and those were not traced.
