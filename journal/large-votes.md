# Saving among 600, during a call

**The problem.** Saving should take under 1 s and a whole answer under 2 s, among 600 and during a call. The figures for 600 had been taken with no media, equal paths and one writer at a time:
0.43 s for a message, 0.65 s for a ballot and 0.2 s for an answer. `bench_record_in_a_call` asks the simulated daily call itself. In 5 s it has 20 members write and 20 read. In the next 5 s all 600 vote, and 5 s later all read at once.
A ballot then took **8 s,** and the command gives up after 10.

**All but a few now meet the goal.** All figures are of seed 7322, one run each, as median / 90% in seconds. *Saved* is the moment at which the writer's node holds the block; `vote` may wait longer, for three copies.

| the daily call | a message | a whole answer | a ballot, as all vote | an answer, as all ask | pairs served |
| --- | --- | --- | --- | --- | --- |
| before | 0.97 / 1.58 | 0.55 / 1.86 | 8.1 / 9.7; 19 not within 10 s | 2.6 / 3.6; 132 not within 5 s | 99.99% |
| with pushes | 0.36 / 1.16 | 0.28 / 0.69 | 3.0 / 3.7; the last 9.7 | 2.0 / 3.1; 20 not within 5 s | 99.98% |
| now | 0.41 / 0.65 | 0.32 / 1.32 | **0.62 / 0.82;** 2 over 1 s, the last 1.6 | **0.25 / 0.84;** 2 over 2 s, the last 3.2 | 100%, and 99.97% of frames |

Other changes to routing lie between the rows.

## Where the time went

The same 600 with one camera, which takes a quarter of the time to play. The stages are as the organiser's node, a keeper, saw them.

| each row adds to the last | a ballot | to the keepers | among them | back | a message |
| --- | --- | --- | --- | --- | --- |
| before (with 5 s more of warm-up) | 7.9 / 9.6 | 2.0 / 4.6 | 1.9 / 2.7 | 3.4 / 5.3 | 0.64 / 0.96 |
| a ballot is pushed towards the leader and round the keepers; a block to four partners | 2.4 / 4.2 | 0.07 / 0.14 | 2.0 / 2.6 | 0.2 / 2.1 | 0.74 / 1.17 |
| **a block to as many as the pace carries in 0.2 s; blocks with words 0.4 s apart, not 0.7** | 2.4 / 3.1 | 0.07 / 0.13 | 2.1 / 2.7 | 0.25 / 0.40 | 0.43 / 0.84 |

Every ballot goes to every member, by *have* and *want*, within 4% of each uplink. That takes seconds, and a ballot's way to the keepers and its block's way back both waited in it.
The stages show what the two pushes gain, each by itself. The shorter gap shows in a message's time among the keepers: 0.47 s before, and 0.15 s after. The way round the keepers was not measured by itself.

All this applies only among over 256 nodes, and only while words are written. Smaller meetings have no such backlog by this arithmetic, but were not measured with it. `sim.AVoteAmongHundreds` plays 260.

## Why a keeper lacked some for so long

In the rush each offer of 96 ballots lasted its full second, since no four keepers had all 96. So the keepers saved 96 a second, and 120 came.
We noted when each keeper got each ballot, and how. The leader had it in 0.06 s. The third keeper round the ring had it in 0.32 s, a fifth came by gossip instead, and the last after 5.7 s.

The pushes had caused that. **They made the keepers the first to have every ballot, so all their partners asked them for it.** One partner takes 285 kbit/s, and a node's pace ends at 1,000.
So the ring, the keepers' answers and what they fetched from each other all waited in a full outbox. The same cap starved thin members, whose partners are a few strong nodes: those got blocks up to 9 s late, and their readers waited for ballots.

| one camera; each row adds to the last | a ballot | until its block is decided | back | over 1 s | an answer, as all ask |
| --- | --- | --- | --- | --- | --- |
| with pushes | 2.37 / 2.96 | 2.13 / 2.75 | 0.19 / 0.32 | 500 | 1.92 / 3.00; 33 not within 5 s |
| **keepers tell nobody of others' ballots** | 0.63 / 0.84 | 0.46 / 0.62 | 0.16 / 0.28 | 10 | 1.79 / 2.94; 34 not within 5 s |
| the cap is four times as high while ballots come | 0.54 / 0.71 | 0.45 / 0.61 | 0.09 / 0.12 | 5 | 0.23 / 0.75; the last 3.2 |

The cap protects the asker's downlink, and four times as much could all go to one newcomer. So what was kept multiplies it by **the number of members who wait,** within the same 4% of the uplink. That form was measured only in the full call and among 260.

What is left of a ballot's time is 0.06 s to the leader, 0.2 s of waiting for the next offer, 0.13 s for that, 0.07 s for the block and 0.1 s back. The few that take longer were not traced.
A leader on a thin line has not been tried: the ring needs about 7 Mbit/s of each keeper at this rate.

## What failed

- We guessed that a keeper's request for what it lacks waits behind gossip, and had the leader push those. That gave 2.7 s.
- We guessed that keepers' answers wait behind the ballots that go round, and gave those a lane of their own. That gave 2.2 s, and 2.5 s with both.

Both only shared out an outbox that was full, and neither was kept.
