# Who is in charge, with no server

**Decision:** a meeting's state is a set of signed entries in which the latest about each subject wins. Every node holds all of it and enforces it by itself.
News is pushed to the gossip partners, and logs are compared twice a second behind that. There is no leader, no vote and no quorum.

## The problem
A new user's trial found that nobody could mute, remove or call on anybody, and that the link died overnight. Orders and chat must reach 600 people within two seconds, and
everybody must end with the same state through crashes, partitions and old disks. No member may be one that the meeting cannot lose, a chair included.

## What was ruled out on paper
- **A chair's node as sequencer.** One order for everybody comes free, but chat stops when that laptop sleeps, and each side of a partition wants its own.
- **Raft among a few strong members.** The membership is whoever turned up today. Tomorrow's first arrival has no quorum, and nor has the smaller side of a partition, where somebody may need removing.
- **A hash-linked history, replayed in order,** as in Matrix. It grows for ever, and authority then depends on where in the history an order claims to stand, which a dismissed chair chooses.

## What makes the set enough
- **A dismissal voids all of a chair's orders,** whatever their dates, so backdating gains nothing. The organiser's node first signs those that stood, and any chair signs again a removal that it sees voided. That left gaps, and [a dismissal now names the orders that stand](bug-dismissal-loses-orders.md).
- **Appointing does not restart the clock.** The first design counted only orders later than their author's appointment. An organiser who lost the log and appointed itself again would then have undone all its own removals. An appointment now carries the stamp of the last *dismissal*.
- **Stamps are a hybrid logical clock.** With a plain counter, the first message of the morning, from an old disk, would sort into yesterday. With wall clocks alone, a reply can come before its question.
- **Bounds that do not depend on order.** The newest 1,024 of an author and then the newest 8,192 of all is the same set in whatever order entries come. Dropping from whoever has most is too, and looked fairer, but after a month it drops today's messages from the chair and keeps a stranger's old one.
- **"Sent" is three receipts from disks,** asked for by the sender. With fewer than three others there the promise cannot be kept, so the state is called *delivered*, and asking goes on.

## How to spread it
Each second: two chat messages, a hand and an order, from peers drawn at random, under the call's full load and 2% loss. The rivals are in the commit
"meeting: rival ways to spread entries and to catch up, for the journal". Upload is all of the log's traffic, the start of the meeting included.

| 80 peers, 20 entries | to all: median | worst | share of upload |
| --- | --- | --- | --- |
| compare twice a second, and never push | 2,023 ms | 3,026 ms | 0.18% |
| push on every link | 93 ms | 1,795 ms | 2.16% |
| push to partners, and compare only on new links | 97 ms | 125 ms | 0.39% |
| **push to partners, and compare twice a second** | **95 ms** | **123 ms** | **0.41%** |

Pushing on every link gains 2 ms, costs five times the upload, and has the second worst tail; the likely cause is that a weak sender's share cannot carry that many copies.
Steady comparison bought nothing in this short run. It costs 0.02%, and is the only thing that mends a push lost on all of a node's two or three partner links, so it stays.

A comparison narrows down by the hex digits of ids and keeps no state. One missing message among 5,000 costs under a kilobyte. A latecomer behind a strict NAT fetched 4,000 messages in 4.8 s, with video playing.

Visits are many and in no hurry, so at first they were never pushed. The convergence test then failed: a departure written 4 s before the end had reached 20 of 24 peers.

| 200 peers, 60 entries | share of upload |
| --- | --- |
| never push visits | 0.25% |
| **push them under one allowance for all authors** | **0.32%** |
| always push them | 0.37% |

We had guessed that pushing them would cost several times more. The allowance is kept because it bounds a rush of any size.

## At full size
`test_sim --gtest_also_run_disabled_tests --gtest_filter='*SixHundred*'`, on the daily call:

| | to 99%: median, worst | to all: median, worst | share of upload | served pairs |
| --- | --- | --- | --- | --- |
| seed 1, 100 entries | 96, 120 ms | 110, 135 ms | 0.45% | 1.0000 |
| seed 2, 100 entries | 95, 123 ms | 108, 160 ms | 0.43% | 1.0000 |

The share is of the whole meeting's upload. For the weakest members, who relay nothing, it is up to a quarter of the little that they send (10-25 kbit/s in the 80-peer call).

With two regions cut off for 8 s, 30 peers back with empty disks and 60 and all three doors with old ones, all 600 ended with the same log, and all 75 messages were sent and kept.
The 24-peer version, in which everybody also crashes at once, holds on seeds 1-30. No message was shown as sent with fewer than three other copies on disk.

## What we got wrong
A node refused chat while it was catching up, like any order. After a crash of everybody that turned away a fifth of the test's messages. A message decides nothing, so it is now taken and sent when it can be.
