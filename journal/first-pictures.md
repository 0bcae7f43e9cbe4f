# Why the first pictures take 1.5 s

**The problem.** When 40 cameras come on, 90% of the nodes have every picture only after 1.7 s. By arithmetic 0.3 would do. **It is traced, and not mended.**

Each node's routes were read at every turn of `limits/daily-copy`, simulated on seed 1. These are milliseconds after the first viewer heard of the camera.

| a pair of camera and viewer | half | 90% | 99% |
| --- | --- | --- | --- |
| the viewer has heard of the camera | 44 | 91 | 369 |
| has chosen an upstream | 58 | 165 | 527 |
| that upstream has the stream | 268 | 514 | 844 |
| a whole frame has come | 296 | 564 | 881 |
| **a frame is played** | 299 | **1,061** | **1,445** |

A node has forty pairs, so it waits for about the last column. Two steps take nearly all of the time, and both are on the link from a source to a far region's gateway, which is new.

1. **Opening it takes 0.4 to 0.7 s** across an ocean: an introduction, a handshake and a subscription, at 130 ms a round trip.
2. **Its clock is then unsure for 0.5 to 0.9 s more.** Until a link is [vouched for](time.md), half of its round trip comes off the deadline: 62 to 82 ms, for frames that are about 100 ms old.
   They arrive whole and in time, and are dropped. Vouching needs 250 ms in which both last miles are calm. We guess that the bursts of the start keep interrupting that.

We had guessed at the choice of gateways, and at moves. Neither matters: most of the worst pairs never changed their upstream before their first frame.

**What would mend it.** Both ends know from their older links whether their last miles are calm. If that could vouch for a new link after a few timings, a node would have every picture at about 0.9 s.
Less than that needs the links to be open before the camera comes on.
