# One clock interval, from every datagram

**Decision:** every datagram says when it left, and a link's clock is built from the quickest between two timings. What a viewer knows of a source's clock is one `ClockInterval`, with one doubt for each assumption.
[time.md](time.md) has the argument for bounds, which stands. Figures are simulated unless they say otherwise.

## The problem
With 20 ms of jitter on every hop, `limits/jitter-beyond-20` served 16% of its pairs, and seven in ten of the missed frames had been whole in time. A throwaway probe in `Receiver::accept` took the margin apart.
It ran on a smaller copy, of 80 members and 20 cameras, from 12 to 20 s of seed 1. These are means in ms, on top of the fixed 5.6.

| jitter | all doubts | uncertainty | queues | unseen fall | frames on a path whose drift is still in doubt | pairs served |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 4.7 | 2.4 | 0 | 2.0 | none | 99.7% |
| 10 | 9.8 | 5.9 | 0.4 | 2.5 | 3% | 84% |
| 20 | 20.0 | 9.4 | 7.0 | 2.3 | 42% | 20% |

That showed three causes. Only the first had been guessed.
1. **Too few timings.** The least of n delays misses the floor by about the jitter over n, and a link was timed ten times a second, whatever it carried.
2. **Jitter passed for a moving queue.** A gateway whose uplink had not been shown idle charged half of its nearest round trip's rise. That went by a smoothed round trip, which holds the *mean* jitter.
3. **Links stayed in doubt of a runaway,** since a few periods' floors had to look level. Each then allowed for 1% of drift, over a reading that had to hold for up to 400 ms.

## What a bound needs
Let a timing in take e more than its floor, and one out f more. Their middle is off by (e - f)/2. So **only luck on the way in can make a frame late,** and bad luck on the way out merely costs time.
Each way now has its own allowance, from its own jitter and count. The way in is the one that carries the stream.

A sudden runaway is the opposite: only the way out bounds it. The promise allows 0.5% at any time, so a bound loses 5 ms for each second of its evidence's age. With a feed every 500 ms that is 1.2 ms on average, whatever the estimator.

## The design
- **A stamp of 2 bytes on every datagram** that has no timing. The receiver keeps the quickest, at the cost of two comparisons, and its next timing reports it in 2 more bytes. The corridor still sees ten samples a second.
  The allowance goes by the jitter *of those quickest samples*, and not by how many datagrams there were. So it stays right when a burst's datagrams all meet the same delay, as they do on real lines and not in the lab.
- **Queues are bounded by the quickest round trips,** which are what the clock is built from.
- **`DriftWatch`** replaces two detectors of runaways and a third that cleared links of them. An early way out and a late way in that add up to less than a round trip prove a fall. The same pair in the other order rules one out. One rule does both, in either direction.
- **`ClockInterval`** has five qualifiers where `ClockOffset` had nine. `wander` went, since a reading ages at the promised rate anyway. A source's untested queue and the viewer's caution are both `unevenness`. Wall clocks travel beside it.
  `SourceClock` now has one way to learn, for three.
- **The causal bound ages at 0.5%,** as the promise says. It had aged at the crystals' 0.21%, and leant on the fixed margin for the rest.

| the smaller copy at 20 ms, seed 1 | all doubts, ms | pairs served |
| --- | --- | --- |
| as it was | 20.0 | 20% |
| a full timing on every datagram, and nothing else | 12.7 | 30% |
| stamps, quickest round trips and `DriftWatch` | 9.6 | 41% |
| *unsafe:* all doubts set to 6 | 6 | 47% |
| *unsafe:* no doubt at all | 0 | 54% |

So even a perfect clock would not reach the 70% that was the goal.

## What it serves
Pairs served in %, on seeds 7101 to 7103, to which nothing was fitted. The commit before the change and the change itself were played in turn. No run had a late frame.

| | before | after | goal | upload per useful byte |
| --- | --- | --- | --- | --- |
| `limits/jitter-beyond-10` | 98.4, 95.2, 97.4 | 99.6, 98.8, 99.2 | 99.5 | 1.47, then 1.42 |
| `limits/jitter-beyond-20` | 12, 15, 17 | 34, 39, 45 | 70 | 1.79, then 1.61 |
| `limits/jitter-on-wifi` | 99.82, 99.90, 99.86 | 99.95, 99.94, 99.93 | | 1.361, then 1.357 |
| `limits/daily-copy` | 99.96, 100, 100 | 100, 100, 100 | | 1.283, then 1.287 |
| `slow/busy`, sound pairs | 51, 69, 57 | 70, 69, 66 | 99 | 1.47, then 1.45 |
| `browser-call` | not played | 98.1, 99.7, 99.9 | 99.5 | |

**No goal is met on all three seeds.** The stamps cost a calm call 0.3% of its upload. Nothing was changed for guests, beyond the margin that they share with their hosts.

## The fixed 5.6 ms is now 5
The promise covers a path that is 10 ms slower there than back, and no timing can see that. So 5 ms cannot go, short of a weaker promise. Wall clocks cannot lift it either: the promise holds if *either* the path is even or they agree.
The other 0.6 was for a link that is a little worse than it claims. The tests of one link allowed for that much, and now allow for nothing.

## One link, 200 seeds
Each cell is the most by which the bound was ever too high, in ms, before and after. Below zero is safe. The link is timed every 200 ms and has no stamps, which is the worst case for the new code.

| | 2 ms of jitter | 5 ms | 20 ms |
| --- | --- | --- | --- |
| crystals | -0.4, -0.8 | -0.6, -0.9 | -2.0, -1.8 |
| a clock gains 0.5% from the 15th second | -0.4, -0.4 | -0.7, -0.5 | -1.7, -0.7 |
| the same, behind an upload of its own | -0.6, -0.3 | **68**, -0.3 | **64**, -0.7 |
| the same, under jitter with a heavy tail | **2.5**, -0.5 | **2.9**, -0.7 | **4.8**, -2.1 |
| it gains 1% from the start | -5.4, -6.7 | -4.2, -4.0 | -1.9, **1.9** (one seed) |
| it gains 2% from the 15th second | -0.5, -0.8 | **1.5**, **2.1** | **14**, **14** |
| it gains 5% | -0.5, -0.8 | **1.3**, -0.8 | **30**, **16** |
| it gains 5% behind an upload | **79**, **71** | **86**, **80** | **106**, **111** |
| *what it takes off with crystals* | 1.6, 1.8 | 2.9, 3.0 | 9.0, 7.5 |
| *and with eight datagrams for each timing* | 1.4 | 1.8 | 3.0 |

The third and fourth rows were inside the promise, and are mended. The way in had been believed by a single timing, and after a queue as soon as it had been level for 2 s within a tolerance that jitter made wider than the fall.

## Whole meetings
The same 500 seeds from 810001, at 374181e1 and then with this change. None played a late frame or could have, before or after. Margins are 0.6 ms lower by design.

| `chaos` | least margin, ms | `on_time`, mean | `served_pairs`, mean | broke promise 3 or 4 |
| --- | --- | --- | --- | --- |
| `--clocks` | 1.02, 0.55 | 0.912, 0.918 | 0.428, 0.435 | 57, 54 |
| `--queues` | 0.99, 0.56 | 0.905, 0.907 | 0.487, 0.495 | 254, 249 |
| `--clocks --lopsided` | 4.89, 4.48 | 0.865, 0.868 | 0.329, **0.319** | 65, 65 |

After the last change, 194 seeds of `--lines` from 810001, and from 820001 199 of `--late-queues` and 200 of `--clocks --guests`, had a least margin of 0.46 ms. Time ran out before the rest of their seeds, and before `--lopsided` on large meetings.

A draft was played on the table's seeds too, and its margins decided that the 0.6 ms could go. Why the lopsided meetings serve a point less was not traced. The causal bound now ages faster, which would cost most there.

## Real processes
`small-call` ran on two cores, old and new in turn, on seeds 7201 to 7203. A throwaway lab noted each frame's `play_by` on the true clock, in place of when it was read. So these are true margins, and a frame that *could* have been late would have counted as late. None did.

| median margin, ms | 374181e1 | now |
| --- | --- | --- |
| 20 ms of jitter | 16.8, 20.1, 14.3 | **10.7, 11.7, 9.9** |
| 2 ms | 8.1, 9.4, 7.5 | 8.1, 9.2, 7.7 |

So a small, calm call gains nothing. The 0.6 ms went into larger allowances, and into believing the way in less.

## What I got wrong
- **The spell's round trip for a link in doubt.** A runaway confuses the floors, so a spell was vouched for behind an upload, and frames were 61 ms late in `RunawayClocks`. While in doubt, only a timed round trip and the way out count.
- **The floors' round trip for the way in.** A runaway shortens it, and the bound was 9 ms too high.
- **A path that is shorter for a moment** is now always caught by some stamp, and passed for a runaway, again and again. A second proof must now lie lower than the first.
- **A false calm of one second.** In `chaos --late-queues --seed 183`, on one timing of twelve, a frame could have been 2.5 ms late. A link was vouched for on five timings, behind 12 ms of a download's queue that its last mile had missed just then, and took that for a longer path.
  The old, wider allowance would have hidden some of that. Such a spell now takes the proof for as long as a queue is told of. 58 other drawn meetings and eight scenarios played exactly as before.
  That is a narrow mend. The false calm is `LastMile`'s, and a link's first spell has no shorter path to compare with. Counting only calm timings towards the allowance [did not do](first-pictures.md#a-false-calm).
- **Taking what two spells share,** in place of the surer, cost more after a path had shortened (2.5 ms for 2.2), since it narrows what is carried until the next spell contradicts it. Left out.

## Thought through, and not built
- **Drift pooled over a node's links.** It would shrink the corridor's lever arm. But the bound that ages at 0.5% lies below the corridor's anyway, so it would win next to nothing.
- **A node's other links as witnesses against a runaway.** That would end the ageing. It assumes that the witnesses keep time, which two virtual machines on one host do not, so it weakens the promise.
- **One allowance for the whole path.** The luck of two links adds up to 40% less than their allowances do. With stamps that is about 0.5 ms under the heaviest jitter, and the allowance also covers a path that shortens, which is no luck.
- **The gateway's bound in each symbol,** in place of the feed. It would save the feed's age, about 1.2 ms, for 2 bytes in every record.

## Size
The fifteen parts had 2,518 lines, and `ClockOffset` 54 more. What does their work now has 2,513, stamps' filter and interval included. That is fewer, but not by much: `DelayFloors`, `FloorHistory`, `HiddenQueue`, the wall clocks and `LastHop` are as they were, and make up half of it.
`Spell`, `ClearWay` and `UnseenRunaway` still each have their own idea of a level floor. They are not one rule written three times. `Spell`'s slopes with the measured drift. `ClearWay`'s may fall at any rate, and outlasts a burst of 1.5 s.
`UnseenRunaway`'s must end at any fall, since a fall is what it looks for. One class for them would need a flag for each of those, and was not built. Vouching for new links has since added 19 lines.

## What stands in the way
**At 20 ms the rest is mostly not the clock.** With no doubt at all the smaller copy served 54%. On seed 7101 of the full one, pairs whose floor is 10 to 20 ms take 70 ms longer than their shortest path, and only 59% of them are served. Key frames are played 81% of the time, against 96% for the rest.
A frame waits for the slowest of its symbols, each of which meets the jitter on three hops or more, and routes still change three times a node and second. We guess that routes of fewer hops for jittery viewers would win most.

**In the clock,** in this order:
1. **Repair plans without `unseen_fall`** (`Receiver::accept`), and so believes in about 2 ms that it does not have. That is one line, which [halves a calm call's misses for 1% more upload](lone-trunks.md#tried-against-jitter-and-left-out), and is left out.
2. **Under heavy jitter a last mile takes long to be shown idle,** since the load probe goes by a few dozen timings. A tenth of frames then lose over 9 ms. The stamps could feed `FloorHistory` too, whose votes would then need fewer periods.
3. **A new link takes half a second or more to be vouched for,** because each burst of a starting camera restarts its 250 ms of calm. [Far pairs' first pictures wait for that](first-pictures.md). Older links [now vouch for it](first-pictures.md#older-links-vouch-for-a-new-one), if they have been calm.
4. **A guest's camera with no witness** still takes the proof. [Three ways round that](bug-guest-behind-still-upload.md) have failed. Only a probe of its uplink would be sound.
