# Time without a common clock

**Decision:** each link keeps *bounds* on its clock offset, not an estimate with a variance, and its uncertainty is whatever the bounds cannot rule out.

## The problem
"Never late" is an absolute promise, and a frame's age is known only through clock offsets. Every millisecond of uncertainty comes off the deadline, so it should be about
1 ms; but it must hold under drift of 2,000 ppm between two clocks, and under a queue of half a second one way, which moves a naive estimate by 250 ms.
A Kalman filter was considered and not built: a standing queue is not noise, and a filter that sees it for long enough believes it.

## The method (`mesh/link_clock.h`)
1. Nothing arrives before it is sent. So each timing in bounds the offset from above, and each timing out from below. The tightest two are kept.
2. They loosen as time passes, by as much as the drift is in doubt. The drift is bounded in turn by comparing readings far apart.
3. The offset is their middle. Their gap, less the least gap ever seen, is what queues may have added, and half of that is the uncertainty.
4. A queue that stood before the link opened is inside that least gap, where the link cannot see it. Older links can, so each timing carries what its sender
   knows of its own last mile, and a young link counts that against itself.
5. A lasting rise that is alike both ways is a longer path, and moves the base but never the offset. If it turns out to have been two queues, it is undone.

## Measured
One link in the tests' network (2 ms of jitter, 2% loss), 20 seeds of 30 s. Each cell is the median error, the median uncertainty claimed, and the worst
excess of error over claim, in ms. **Any excess above zero can be a late frame.** The variants were made by switching off one step.

| | drift 100 ppm | drift 2,000 ppm | 300 ms queue, for 30 s | the same, older than the link |
| --- | --- | --- | --- | --- |
| assume no drift | 1.53, 0.31, **2.2** | 19.5, 0.38, **35** | 2.27, 0.31, **3.7** | 150, 158, -6.7 |
| always assume the worst drift | 0.60, 1.42, 0.04 | 0.29, 1.03, -0.09 | 15.9, 18.4, -0.32 | 150, 160, -4.5 |
| without step 4 | 0.10, 0.46, -0.14 | 0.13, 0.54, -0.13 | 0.58, 1.19, -0.15 | 150, 0.72, **150** |
| **all of it** | 0.10, 0.45, -0.10 | 0.14, 0.54, -0.12 | 0.56, 1.13, -0.15 | 150, 160, -9.1 |

Assuming the worst drift is honest and far simpler, but a standing queue then eats a millisecond of the deadline every second.

## What I got wrong
- **A new link trusted its first round trip to 3 ms.** On an overloaded host, where datagrams were held up by 70 to 90 ms, frames were played up
  to 45 ms late over young links. Until it has three timings each way a link now claims only what its bounds prove: half the round trip.
- **A wrong drift confirmed itself.** It squeezed the bounds together, which looked like a shorter path and a better reading. With 5 ms of jitter
  (`nasty/bursty-loss.toml`) a link between two perfect clocks settled on -1,085 ± 344 ppm, and frames were late. Now every small fall in the base widens the doubt about
  the drift. Readings more than 2 ms beyond their claim fell from 164 to 2, of 740,000.
- **Step 4 fed on itself.** A link's hidden queue counted as evidence of a queue, which kept it hidden. Under 20 ms of jitter, nodes with no queue at all came to
  believe in one of over 100 ms. Only links with nothing hidden are evidence now.
- **A hidden queue was forgiven too early,** as soon as other links saw it drain, but before this link had: 150 ms out while claiming 3. It now takes a whole review.

## What is left
- The allowance for jitter is statistical. On 40 further seeds of the clock tests, 6 runs of 1,040 were beyond their claim by more than 0.5 ms, the worst by 2.3 ms,
  all under 20 ms of jitter. (It was 12, until three high timings each way stopped passing for a longer path. A larger allowance hardly helped, and blunted every link.)
  In 43 others the clock was honest, but less sharp than the test asks of its own seed.
- A queue that is already standing, and steady, when a *node* starts looks just like a lopsided last mile. A flood is recognised by its junk. Somebody else's
  traffic is not, and can make frames late by half of that queue.
- After a suspend that stops the clock, the offset is stale until the next timing arrives. The daemon uses a clock that keeps counting.
