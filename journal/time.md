# Time without a common clock

**Decision:** each link keeps *bounds* on its clock offset, not an estimate with a variance, and its uncertainty is whatever the bounds cannot rule out.

[The argument](#the-argument) still stands, and [clock-interval.md](clock-interval.md) has what has been built on it since. From [The first method](#the-first-method) on, this is the story of how it got there, and of [why that method was replaced](#two-floors-of-different-paths).

## The problem
"Never late" is an absolute promise, and a frame's age is known only through clock offsets. Every millisecond of uncertainty comes off the deadline, so it should be about
1 ms; but it must hold under drift of 2,000 ppm between two clocks, and under a queue of half a second one way, which moves a naive estimate by 250 ms.
A Kalman filter was considered and not built: a standing queue is not noise, and a filter that sees it for long enough believes it.

## The argument
A frame is late only if the low end of its source's offset is too high. That is the sum of the low ends along its chain of links. Lopsided last miles cancel along the chain, but for half the
difference between the source's and the viewer's: 5 ms at most, which is taken off once. So it is enough that each link's low end is true.

**What is proved** (`mesh/corridor.h`, and its test). Against time the offset is a straight line. Every timing in lies above it and every timing out below it, each by its own delay.
*If no round trip was shorter than R,* the line keeps R/2 from both. The lines that do so give a range for the offset and the drift. That holds under any queues, any loss and any changes of path, and no estimate is fed back.

**What cannot be.** Only R = 0 is certain. Take any run, make the path x shorter each way, put a standing queue of 2x on the way in, and move one clock by x: every timing reads the same.
So a proof costs half the round trip. A pair 75 ms apart would lose 75 of its 144 ms and play nothing, while promise 3 wants 98% up to 90 ms. **No design keeps both promises without assuming something.**
Nor is jitter bounded: n timings all miss the floor by x of its range J with a chance of (1 - x/J)^n, which is never zero.

**What is assumed** (`mesh/spell.h`) is therefore one number, R. It is the shortest round trip seen in a *spell* of unchanged path, less an allowance. Each way in which that can be too long has its guard:

| the shortest round trip holds | guard |
| --- | --- |
| a queue older than the spell | R is 0 until both ends have [vouched](#guilty-until-vouched-for) for empty last miles. The size of a queue is never guessed. |
| a full datagram's time on a slow line | Timings ride on small datagrams too. |
| jitter | The allowance falls with the number of timings *that came near the floor*. |
| one way timed on a shorter path than the other | Two witnesses take round trips in turn, and the range must suit both. [A new low on the way out draws the turn out.](#two-witnesses-of-one-moment) A round trip shorter than R ends the spell. |

**Between spells** (`mesh/link_clock.h`) the offset cannot jump, so the last range is carried on at its own drift until the new spell is surer. If the two disagree, the claim covers both.

## The first method
Its least delays live on in `mesh/delay_floors.h`, where they measure queues. No deadline rests on them now.

1. Nothing arrives before it is sent. So each timing in bounds the offset from above, and each timing out from below. The tightest two are kept.
2. They loosen as time passes, by as much as the drift is in doubt. The drift is bounded in turn by comparing readings far apart.
3. The offset is their middle. Their gap, less the least gap ever seen, is what queues may have added, and half of that is the uncertainty.
4. A queue that stood before the link opened is inside that least gap, where the link cannot see it. So a link claims only what its bounds prove, half its
   round trip, until both ends have [vouched](#guilty-until-vouched-for) that their last miles were empty while it was open.
5. A lasting rise that is alike both ways is a longer path, and moves the base but never the offset. If it turns out to have been two queues, it is undone.

## Measured
One link in the tests' network (2 ms of jitter, 2% loss), 20 seeds of 30 s. Each cell is the median error, the median uncertainty claimed, and the worst
excess of error over claim, in ms. **Any excess above zero can be a late frame.** The variants were made by switching off one step, in the first form of step 4.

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

## A sharper test than late frames
A frame is late only if the clock is wrong, the source's last mile is as lopsided as allowed, and the frame comes in its last millisecond. So counting late frames
finds a fault in one run of hundreds. Instead, a throwaway probe compared **every** frame's `play_by` with its true deadline, as if the source's last mile were
the full 10 ms lopsided. A negative margin is a frame that could have been late. In a meeting like one that had played a single frame 0.06 ms late, it showed errors of 10 ms.

| least margin in ms, and runs below zero | before | after |
| --- | --- | --- |
| 44 people whose downlinks are 1.56 times what they watch | -10.1, 3 of 7 | +0.26, 0 of 14 |
| the same people under 20 ms of jitter | -1.2, 1 of 7 | +0.43, 0 of 12 |
| a third of all last miles changing length every 0.9 s | -2.7, at least 5 of 14 | -4.0, 6 of 14 |

- **Two full downlinks passed for a longer path,** and undoing that as they drained by steps pushed the bounds past the truth. Yet both ends knew: their datagrams had been
  arriving back to back for half a second. No rise is now taken for a longer path within 2 s of that.
- **A low that only one timing reached was believed** once it was too small, or the link too new, to be undone (chaos seeds 5491, which did play frames 0.7 ms
  late, and 7415). It now stays in doubt until another timing meets it.
- **New links and heavy jitter** have an allowance of their own. At first it also went into measuring the drift, which kept the drift in doubt and so the allowance up:
  8 ms claimed where 6 will do. It is now only added to the claim.
- **A source that has lost every link cannot see its own uplink's queue** (8665, frames 44 ms late). Its new links opened behind 130 ms of its own knocks. For 10 s it now
  counts against itself whatever its nearest peer is further away than its nearest used to be.
- **A hidden queue was forgiven** in a lull between two fillings of a flooded downlink (8805). It now takes 2 s without one.
- **A new link was too sure for 55 ms, and the source's clock kept that reading** as the surer one (9475, 4 ms late). A reading now gives way at once to one by which
  its frames would be late.

None of that costs an ordinary meeting anything to speak of, and one change gains. A source's clock was aged at the worst drift, 2 ms a second, between two readings. Each reading now
carries the drift that its links have measured. In `quick/daily-call` at 24 s, a viewer's uncertainty fell from 2.95 to 2.10 ms, and a gateway's from 1.28 to 1.03.

## Guilty until vouched for
Each thousand chaos seeds had one that played late, and each had been given a patch of its own. The third, 20051, was traced like the others: a source had
restarted, its uplink then shrank, and a link opened behind 100 ms of queue. The link believed itself after three timings, because nobody had said that there was a queue.
Nobody could have: only links older than 2 s were asked, and the node was younger than that.

One case in a thousand is too few to design by. So the sharp test became permanent (`chaos/margin.h`), and a throwaway generator drew small meetings of nothing but restarts,
shrinking links, floods and changing last miles. Of its first 500, 18 had a negative margin, and 4 played late. **Ten of the worst twelve were the same story:** a link a second old at most, and news of the queue that came later or never. The patches had all been ways to find a link guilty sooner. The fault was to presume it innocent.

- A node's links share its last mile. A link that has been open at a moment when that was empty can see any later queue, so only those are heeded (`mesh/last_mile.h`).
  The chain starts at the node's first link, which opens before it has sent anything much.
- A timing never says "no queue" until such a link has seen the last mile empty since this link opened. Lateness of the news then costs time, and not truth.
- A link is vouched for once both ends have said so for 250 ms, and it has a fresh timing each way. That takes about half a second. If a queue still stood after 2 s, only its size was claimed, which [proved unsound](#two-floors-of-different-paths).
- Others' traffic cannot be seen, but a queue of it that stands still is full, and drops. So no first link is trusted while a fifth is lost, or a twenty-fifth in a flood.

This replaced the hidden queue's own book-keeping, the handshake's queue field and the rule for floods older than the node. `link_clock` is no shorter for it, as I had hoped it would be.

| 1,500 of those small meetings, not looked at before | played late | negative margin | below -5 ms | least margin | `served_pairs`, mean |
| --- | --- | --- | --- | --- | --- |
| presumed innocent | 25 | 64 | 40 | -112.7 ms | 0.316 |
| guilty until vouched for | **0** | 17 | **0** | **-2.7 ms** | 0.304 |

The second row has other changes of the same day in it too. Of 800 fresh chaos seeds none played late, and one had a negative margin, of 0.05 ms (30107).
So the large errors are gone, and the aim of no negative margin at all is not met.

**Considered and not built.** Checking an offset against other paths: the source's uplink is on all of them. A remembered floor for each pair of members: a restart, which
is the usual case, forgets it. Following each of a new link's timings with one on the eldest link: that bounds the queue exactly, since it is first in, first out, but costs datagrams and a second mechanism.

**What it cost, and what I got wrong.** In `quick/daily-call` a viewer's uncertainty after the start is the same, 1.4 ms at the median. But doubt in the first second reached further than I expected.
- It was counted as missed frames, and bought mixes worth 3% of all bytes for long after. Planning now goes by at most 10 ms of it.
- Across an ocean, a new camera's viewers heard that their gateway had grown sure only at their next renewal, and missed half a second (20124, 20590). They are now told at once.
- On a slow downlink every frame is a short queue, so a link was never vouched for, and a far pair played nothing (20123). Bursts under 30 ms no longer count.
- I took 20051 for fixed because the small meetings were. It still had a margin of -32 ms: a second link could take the first one's place. It is now a test.
- Without the rule that a sure reading gives way to a vague one that contradicts it, which I thought needless now, 21 of 1,500 had a negative margin, against 9 to 17 in the builds around it. It stays.

The clock's unit tests pass on their own seed, but over 24 seeds of their network they used to miss a limit on uncertainty 30 times. A link now asks for more timings
when it grows unsure for no reason, which made that 10, and one claim 0.5 ms or more too small.

## A doubt that we could not argue away
That principle broke promise 3 in `slow-tail.toml`, seed 3. A viewer whose last mile had just turned slow opened a link to a far source, and nothing could vouch for it: it claimed 85 ms. Its middle was a little below
the reading that the viewer already had, so that sure reading gave way, and frames that came in 88 ms could not be played.

1. *Limit the new reading's doubt* to the gap between the two and 25 ms (7983df4). That cured the seed, and **broke promise 2** in the next thousand: chaos seed 60335, with a margin of -18 ms. It was a judgement and no bound. Taken out.
2. **Do not move until the new link can be used.** While a new upstream's doubt would leave no frame playable, it does not count as live, and the old one stays. No claim about any clock changes. Both seeds now keep promise 2,
   and the first keeps promise 3.

## Two floors of different paths
The generator of small meetings was lost, so it was written again and kept: `chaos --clocks`. It is harsher than the old one, and of its first 1,500 seeds 44 had a negative margin, down to -13 ms, and two played late.
Every timing of those runs was written out with the true offset, 105,000 links in all, so that a variant could be judged in seconds.

**The worst were one story.** The least delay in and the least delay out were kept apart, and could come from different moments. If a last mile was shorter for a while and only one way saw it,
because the other was queued or had no timing just then, their middle was out by half the difference. The rules for undoing that had holes, and the wrong middle then gave a wrong drift, which kept it wrong.

Each row replays the same timings. It counts the runs in which any link, used or not, had its low end too high by that much. A frame has 0.6 ms in hand.

| | over 0.6 ms | over 2 ms | over 5 ms | worst |
| --- | --- | --- | --- | --- |
| the first method | 147 | 29 | 12 | 14 ms |
| keep its last reading that both ways confirmed | 101 | 12 | 1 | 5 ms |
| run a young copy beside it, to take over on a new path | 292 | 39 | 2 | 12 ms |
| a corridor, doubted by how far its fourth lowest timing lies | 183 | 46 | 5 | 34 ms |
| a corridor with two witnesses | 131 | 23 | 2 | 10 ms |
| *with timings on small datagrams too:* the first method | 99 | 23 | 3 | |
| two witnesses, counting only timings near the floor, and spells that end when contradicted | 20 | 3 | 0 | 2.7 ms |
| **and half as much allowance again at the low end** | **9** | **0** | **0** | |

- **Patching kept the fault.** Whatever was built on the first method inherited floors that had been shifted and unshifted, and a drift that fed on itself.
- **A young copy believes too easily.** It made every link as gullible as a new one, every 3 s.
- **Doubt from the timings' own spread fails at the newest end.** There a corridor tilts to meet a lone low timing, and all looks well. A second witness has not seen it.
- **Keeping the surest reading so far picks the unluckiest.** Within a spell the range is now always worked out afresh.
- **A third of the errors over 0.6 ms were no queue at all.** Every timing in rode on a full datagram, which takes 10 ms at 1 Mbit/s, and every timing out on a small one.
- **Claiming only a queue's size was a judgement, like the one above.** Seed 60335 went to -10 ms again: a flooded downlink held 100 ms, of which its links could see 40. Taking it out cost the small meetings 0.3% of `served_pairs`.
- **Two new nodes waited 3 s to be vouched for.** Their four unknown queues of 100 ms added up to a full last mile, and then they waited for a timing each way that nobody asked for. Two people 71 ms apart,
  one of whom restarts (seed 90066), broke promise 3 on 9 of 24 seeds, and now on none.
- **A floor that was too low looked like a queue for good,** on all of a node's links at once. The offset now shows which floor is wrong.

**Whole meetings,** on seeds not looked at before. Each cell is at 8ba723d, then at bbe99de.

| | played late | negative margin | least margin, ms | `served_pairs` | `on_time` | broke promise 3 or 4 |
| --- | --- | --- | --- | --- | --- | --- |
| `chaos --clocks`, 10001-12000 | 2, **0** | 43, **0** | -9.18, +0.27 | 0.448, 0.448 | 0.953, 0.950 | 178, 175 |
| `chaos`, 91001-91200 | 0, 0 | 0, 0 | +0.14, +0.67 | 0.736, 0.743 | 0.971, 0.970 | 24, 25 |
| all 28 of `quick/` and `nasty/`, seed 2 | 0, 0 | | | 0.925, 0.918 | 0.9966, 0.9964 | 1, 2 |
| `nasty/lopsided`, seeds 2-6 | 0, 0 | | | 0.860, **0.824** | 0.9941, 0.9934 | 1, 1 |
| `quick/no-room`, seeds 2-6 | 0, 0 | | | 0.004, 0.003 | 0.973, **0.968** | 0, 0 |
| `quick/long-loop`, seeds 2-6 | 0, 0 | | | 0.478, 0.511 | 0.980, 0.981 | 0, 1 |

`lopsided` is worse on four of its five seeds, by 2 to 8 points, which [proved to be luck after all](#what-the-clock-does-not-cost). Why `no-room` is was not found. It is not the queue's size: with and without that claim, four seeds of each gave the same figures.
A settled link of `quick/daily-call` now takes 0.69 ms more than the truth off the deadline at the median, where it took 0.54.
**Two negative margins remained,** and are the subject of the next section: -0.18 ms in one of 1,500 other clock seeds (3313), where 38 had one, and -0.82 ms in chaos seed 70109.

**Tried and left out.** Letting a sure reading of a source's clock stand against a vague one, unless they cannot both be true, changed neither the margins nor `on_time` in 1,500 small meetings. The cautious rule stays.
Ignoring a timing out while the way in is queued was no safer. A longer wait before trusting a later spell, 2 s for 1, was no safer either.

## Two witnesses of one moment
70109 and 3313 were one story, and so were most of the worst links in the recorded timings. A last mile turned shorter, and two timings out in a row showed it, while the way in did not:
in 70109 it met 20 ms of jitter, and in 3313 a flood. Turns changed with each round trip, so **each witness had one of the two.** They agreed, tilted their corridors to meet them, and the round trip hardly fell, so the spell went on.

Chaos made that look rare. A meeting of twelve made for it, with heavy jitter and last miles that shorten by up to 8 ms, had **a negative margin on 13 of 150 seeds.**
The timings of 300 such meetings were replayed beside those of 1,500 clock meetings. The first two columns count what had its low end too high: runs of the clock meetings, then links of the new ones. The worst link was 3.8 ms wrong.

| | over 0.3 ms | over 0.6 ms | a settled link of `daily-call` takes off, ms |
| --- | --- | --- | --- |
| as it was | 19, 100 | 9, 46 | 0.69 |
| after a new low out, the turn lasts a fifth of the spell's age, up to 2 s | 10, 6 | 2, 1 | 0.70 |
| the low end may rise only 1.5 s late | 2, 2 | 0, 0 | 0.81, and 3313 is still 0.8 ms wrong |
| the longer turn, and the low end 0.7 s late | 1, 0 | 0, 0 | 0.76 |
| **the longer turn, and twice the allowance at the low end, for 1.5 times** | **3, 0** | **0, 0** | **0.79** |

The longer turn is the cure, and is nearly free, since new lows are rare in an old spell and turns are short in a young one. Either addition mends the rest. The allowance was chosen because it is a constant and not a mechanism,
and because holding the low end back costs most where doubt is already high: 3.5 ms at `daily-call`'s 99th percentile, against 2.8. Under 20 ms of jitter the whole change costs a link 1.3 ms.

**No better, and left out:** giving every timing in to both witnesses; ending a turn only once the way in has met its wall; turns of up to 3 s; and never again believing a carried range that a spell has contradicted.

| whole meetings, least margin in ms and seeds below zero | before | after |
| --- | --- | --- |
| the meeting of twelve, 150 seeds | -1.45, 13 | +1.04, 0 |
| 3313's meeting on 150 other networks | -0.63, 1 | +1.02, 0 |
| `chaos --clocks` 40001-41500, not looked at before | -1.29, 4 | +0.56, 0 |
| 6,500 more: 20001-21500, 30001-33000 and 50001-52000 | | +0.42, 0 |
| `chaos`, 151 seeds from 95001 | | +0.82, 0 |

**It is not free.** Over 40001-41500, which are harsh, `on_time` fell from 0.9561 to 0.9547 and `served_pairs` from 0.454 to 0.452. In one seed of `quick/daily-call`, vaguer links asked for 4% more of the mesh's own bytes, which is 0.2 kB/s a peer.

Both meetings are among the `Findings` tests, and `tests/mesh/link_clock_test.cpp` tells both stories to one link 1,200 times. It fails without either half of the change.

## What the clock does not cost
**`lopsided`'s lost pairs.** In two seeds, not one frame that was decoded too late would have been played with 2.5 ms of uncertainty, and 999 in 1,000 had under 3.2 ms. The pairs go a whole source at a time, 5.5 points each.
A source whose uplink shrinks untold from 15 to 3 Mbit/s is dark for 0.3 to 1.3 s, and may miss 0.58 s, so five seeds are a few tosses of a coin. At 20e10ad seeds 2-6 serve 0.836, from 0.71 to 0.95.
On 24 seeds of the same meeting at half the size, the sources lost 81 ± 6 frames a run with the first method and 75 ± 6 with the second, and 53 were over the line with each.

The darkness is the uplink gauge's. It wants 60 ms of sending to show a queue, and behind one that grows three times as fast as time passes, those take 0.3 s to come back. By then the buffer is full.
Counting the 60 ms by when datagrams left the queue saved 4% of the frames and no source (18 seeds), and was left out.

**A new link's doubt.** A link is vouched for after 0.7 s at the median and 1.1 s at the 90th percentile, and its doubt then falls at once from half its round trip to under 5 ms.
Both ends are calm after 0.2 s; the rest is the 250 ms, and the wait for a keep-alive to be echoed. Failovers mostly use links that were opened beforehand.

| frames decoded, but too late only for uncertainty above 2.5 ms | `half-leave` | `moves` | `quick/churn` | `quick/storm` |
| --- | --- | --- | --- | --- |
| of 0.8 to 2.8 million | 0 | 0 | 135 | 889, of which 880 as a 6 s partition heals |

Letting a link in use ask every 80 ms until it is vouched for gave a quarter fewer frames a vague clock, in nine seeds of a healing partition. But it saved only 34 of the 457 that were lost to it, which is within luck. Left out.

## What is left
- R is an assumption, as it must be. What still gets past it is a path that is shorter for over 2 s, or twice, while only the way out is timed on it. The worst link of 40001-41500 was 0.58 ms wrong, of the 0.6 that a frame has in hand.
- A downlink so slow that even a small timing's time on it counts is not allowed for. At 300 kbit/s that is 0.9 ms, of the 0.8 ms that a frame and its last link have in hand.
- A new link whose last mile is never calm for 250 ms stays at half its round trip.
- If every link that has seen a node's last mile empty is lost, or takes two full queues for a longer path, the eldest of the others is trusted in their place.
- Somebody else's traffic that is older than the node, keeps a queue standing and drops less than a fifth looks just like a lopsided last mile. It can make frames late by half of that queue. ([Since mended](standing-queues.md).)
- After a suspend that stops the clock, the offset is stale until the next timing arrives. The daemon uses a clock that keeps counting.
- The clock's unit tests pass on their own seed. Before the low end's allowance was raised, over 24 seeds of their network they missed a limit on uncertainty 19 times, where the first method did 11 times, and the newest of them was 0.5 ms or more too sure twice. That was not counted again.
