# Why the first pictures take 1.5 s

**The problem.** When 40 cameras come on, 90% of the nodes have every picture only after 1.7 s. By arithmetic 0.3 would do. **It is traced, and [mended only for a meeting that has settled](#older-links-vouch-for-a-new-one).**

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

## Older links vouch for a new one
The guess was wrong: bursts seldom interrupt. On 56 new far links of that run both ends were calm after 0.25 s at the median, and the clock was sure after 0.67.
The rest was the wait itself: 250 ms, and then the echo of a timing that had left late in them.

That wait is for a queue whose news is still on its way. It says nothing about the link's *first* timings, if older links saw the last mile empty both before them and after.
So a timing can now say that its sender has been calm since 250 ms before the link opened (`LastMile::was_always_calm`). When both ends say so, the first four timings each way vouch for the link.
Any other link waits as before. It costs no byte, since it is one more value of the queue's field.

| ms after a far link opens, until its clock is sure | 10% | half | 90% | 97% |
| --- | --- | --- | --- | --- |
| before | 535 | 673 | 877 | 970 |
| after | 208 | 257 | 395 | 565 |

These are the seconds until half and 90% of the nodes have every picture, on seeds 8301 to 8303, to which nothing was fitted. "After" has the other changes of the same day too.

| `limits/daily-copy` | before | after |
| --- | --- | --- |
| all have joined 4 s before the cameras come on: half | 1.31, 1.33, 1.24 | **0.86, 0.80, 0.79** |
| the same: 90% | 1.54, 1.66, 1.50 | **0.95,** 1.66, **0.88** |
| as it is, with members joining until that moment: half | 1.65, 1.61, 1.35 | 1.61, 1.51, 1.47 |
| the same: 90% | 1.86, 1.90, 1.94 | 1.91, 1.87, 1.83 |

**The goal of 0.8 s is missed, and the usual scenario gains nothing.** On seed 1, on which the change was made, it had gone from 1.40 to 1.24. The daily call takes 1.65 s on seed 8202. Real processes were not timed.

No frame was late, or could have been, in `chaos` from seed 840001: 361 of `--clocks`, 229 of `--queues`, 387 of `--clocks --lopsided`, 111 of `--late-queues` and 43 of `--lines`. The least margin was 0.48 ms.

## What stands in the way
1. **A camera whose own node is a second old.** One in five is, in the usual scenario, and a node waits for its last picture. Such a node has no calm to show, and its announcement takes 0.3 to 0.9 s to get round.
   Its first link often leads to a far door, so its [charge for a hidden queue](standing-queues.md) is half of *that* round trip, 50 to 65 ms. It finds its neighbours in 0.3 s, but `HiddenQueue::recent_` keeps the highest round trip for up to 1.5 s, in case a queue has drained.
   That could end once the far link has been timed after the near one, and is as long as it was. It was not tried.
2. **Opening the link,** which takes three round trips across an ocean. In a settled meeting that is nearly all that is left.

Traced once more on seed 1, where 90% have every picture after 1.22 s: nine in ten of a far camera's viewers have a whole frame after 0.5 to 0.7 s, and a sure clock 0.1 to 0.3 s later. Only two cameras of 40 were held up by the first cause, to 1.15 s.
So mending it would give about 1.05 s, and 0.8 needs links that are open beforehand. Probing 0.9 s sooner after a start gained nothing: 2.17 s against 2.07 on seed 9301.

## A false calm
`LastMile` can miss a queue for a second, and [once vouched for a link behind it](clock-interval.md#what-i-got-wrong): `chaos --late-queues --seed 183`, whose margin is -2.5 ms with no mend.

| mend | margin there, ms | what else |
| --- | --- | --- |
| count only calm timings towards the allowance | 0.9 | Five timings buy 3 ms, whatever the queue's length. An idle link took off 8 ms for 1.5, and one in 1,200 was 0.5 ms wrong as its path shortened. |
| the same, but only once it is vouched for, and for a queue beyond the jitter | 0.9 | The tests pass, and it is no stronger. |
| take the vouching back if a queue is told of before eight calm timings | 0.9 | It also takes back what had contradicted a carried range, which was then 1 ms beyond its claim. |
| **keep it, but take the proof for as long as that queue is told of** | 0.9 | It holds for a queue of any length. |

The last is the earlier mend, without its condition that the path seem longer. So it covers a link's first spell too (`LinkClock.TakesBackWhatAFalseCalmVouchedFor`).
The seed is weak evidence, since it failed on one timing of twelve. **The root is still there:** a last mile goes by the least that any link shows. A false calm that lasts for eight timings passes.
