# A viewer who uploads

**The problem.** In chaos seed 880068 (`--lines`) a viewer on DSL began an upload in mid-call, through a buffer of 500 ms. All its pictures froze until the run ended, though frames come
the other way, and took 17 ms from its gateway. A trace showed its subscriptions live and its clock good to 2 ms, but not one symbol arriving.

There were three causes, each hidden by the one before.

1. **Senders took half the round trip for the way there.** A symbol expires in the uplink's queue once it could no longer arrive in time, and with 240 ms to go that was at once.
   `lines/upload-bloated` had not shown it, because half of its 200 ms still fits. A link that was open before the queue has a clock that tells the two ways apart, so
   `LinkView::way_out` now leaves out a queue that stands only on the way back. A queue under 110 ms is overlooked, so that other meetings play as they did. The figures below were taken with a limit of 24 ms. With that, two phones in `quick/rate-swing` played 97 to 98% just after a grace, perhaps only by a change of timing.
2. **A failover went to a link that had opened behind the queue.** Such a link has the queue in its floor, and its clock cannot show any frame to be in time. A gateway's standby
   is often such a stranger. It is now passed over if its frames would all seem late, and the viewer asks a neighbour.
3. **The viewer could not tell those links from its old ones.** Its own queue was in every round trip, so all peers were about 300 ms away. `distance` now leaves out the queue that its five nearest neighbours agree on.

The longest freeze outside grace, in ms. `upload-deep` was played on seeds 1 to 4, and `upload-failover` on 1 to 3, or 1 to 5 in the last three rows.

| | 880068 | 771224 | `lines/upload-deep` | `lines/upload-failover` |
| --- | --- | --- | --- | --- |
| before | 8,880 | 7,360 | 9,850 on all | 9,991 to 14,850 |
| 1 | 154 | 6,304 | 146 to 156 | 6,850 on all |
| 1 and 2 | 148 | 112 | 146 to 156 | 6,850 on two, and under 130 on three |
| 1 and 3 | 152 | 1,710 | 160 (seed 1) | 6,850 on four, and 1,361 |
| **all three** | 192 | 111 | 160 (seed 1) | 110 to 128 |

The third was at first thrown out, since it gained nothing on either drawn seed. The second seed of `upload-failover` brought it back.

**Tried and dropped:** giving a link that opened behind the queue the benefit of the doubt, by the queue that its peer tells of. Symbols then came, and were all dropped by the viewer, who could not date them.
771224 still froze for 4,960 ms.

## What this does not mend

An upload or download that is older than the node (880050, 880086, 771105, 771228). Every link then holds the queue in its floor. In 880050 no round trip is under 413 ms, so nothing can show a frame
to be under 150 ms old, and [none is played](standing-queues.md). That is promise 2 at the cost of promise 3.

The start of an upload still costs a freeze. On top of the governor's budgets it is 0.5 to 1.1 s on seeds 1 to 3 of `upload-deep`, which allows 1 s, so that scenario is on the scoreboard. It was not traced.
