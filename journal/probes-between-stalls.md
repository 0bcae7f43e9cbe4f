# Load probes on machines that stall, and on busy uplinks

**Decision:** a probe can tell by the two of its phases that no stall has held, one that a stall has spoilt is soon repeated, and a camera keeps room on its uplink until a probe has passed. Gateways repeat theirs too.

## The problem
Until a [load probe](standing-queues.md#a-queue-that-keeps-still) is conclusive, half of a node's nearest round trip comes off the deadline, and with it often the time to ask for repair.
In a trace of the daily call on 600 real processes that was the largest cause of unserved sound pairs. 16 of the 40 sources carried 8 to 26 ms for 10 to 50 s, and so did a quarter of the viewers for some of that time.
In the simulator the same call is rid of it by its 9th second. In `slow/steal`, 7,000 of 12,800 missed frames had come whole, and were dropped with over 5 ms of this doubt.

The probe looks for a rise of 1 ms. We logged every probe, and found four causes.
1. **Its tolerance went by the link's jitter,** which stalls swell to 1.5 to 7 ms. The floors between stalls agree to 0.1 ms.
2. **All three phases had to be level,** and a stall spoils one of them in most tries.
3. **Each try doubled the pause,** up to 8 s, whatever had spoilt it.
4. **A camera on cable is too busy for the load.** Those that stayed in doubt on quiet hosts were 70 to 80% full, so 5 Mbit/s more filled them, and the delay truly rose. Simulated ones pass at 65%. We guess that real hosts send in longer bursts.

## The design
- **The gaps between a phase's five quickest timings** say how sharp its floor is. A stall only adds delay, so the phase under load is compared with the *lower* of the other two. For a queue that rises or falls steadily, that is stricter than their mean.
  Such floors count failures too. Otherwise a still queue would have all the chances of a lucky pass, and none of a failure.
- **A timing that a stall has parted from its load is not sent.** A queue may have given way by then. That hole was there before.
  At first that held for every sender. But on a thin uplink most timings are that late, so a phone's camera never passed, and `outages/thin-camera` failed on half of its timings. It now holds only for those that can send the full load.
- **A probe with one sharp phase and others blurred** is repeated within 400 ms. After one that raised the delay by under 5 ms, the pause grows by a third, and does not double.
- **A camera whose uplink is in doubt counts 5.7 Mbit/s more in its load.** It then relays less, and sends more through relays. Its rate is not touched.
- **A gateway repeats its uplink's probe** while its nearest round trip moves by over 6 ms, since half of that is charged to its viewers.

## What each gains
These are 108 simulated members with 18 cameras, which come on at 2 s. Ten hosts of 15 lose 5 to 40% of their time, in slices of up to 24 ms. It is one seed, on which the changes were made.

| | downlinks in doubt at 8, 10, 12 and 16 s | frames on time from 11 s |
| --- | --- | --- |
| before | 66, 43, 24, 13 | 97.5% |
| a tolerance from the gaps, and quick repeats | 33, 11, 6, 5 | 98.9% |
| two phases in its place, and quick repeats | 20, 4, 1, 1 | 99.0% |
| and the calmest of four peers is asked (left out) | 17, 3, 0, 0 | 98.9% |
| as committed, but without the two changes in the next table | 21, 2, 0, 0 | 99.1% |

Pairs served say nothing there, since cameras are cut by chance. With milder stalls, of 3 to 25%, the tolerance alone took those in doubt at 8 s from 20 to 4, and quick repeats added nothing. The gateways' repeats were not measured by themselves.

The fourth cause needs real processes. These are 28 on three cores of a busy machine, with lines of 15 to 20 Mbit/s that ten cameras fill to 70%. Each figure is one run's, and the runs were made in turn.

| seconds until the last is out of doubt | of the cameras' uplinks | of all downlinks |
| --- | --- | --- |
| with the changes above | 22, 18, 19, which is as the runs ended | 10, 19, 18 |
| and room for the probe | 6, 7 | 16, 10 |
| and pauses that grow by a third | 7, 11 | 7, 11 |

Downlinks wait for the same reason: the peer that sends the load is busy. On idle lines of that machine, with or without other programs that took its cores in slices, old and new were alike, at 5 to 7 s.
**Room has a cost** while it is kept. In `limits/daily-copy`, seed 9301, 99.95% of frames were on time from 12 to 13 s, against 99.98%. A camera that never passes keeps it for good.

**The scoreboard then found two costs,** and both changes were narrowed. The figures above and below are from before that.
Room from the very start made `limits/cold-start` change 331 routes for 259, so it is now kept only after 3.5 s of doubt (280). And `nasty/three-people`, whose loads are too light to tell, sent 37% more control traffic.
Only a probe that could tell is now repeated sooner, which leaves 10%.

**On 600 real processes the gain is not shown.** One pair of runs, on seed 57, served 88.5% of pairs before and 80.9% after (97.7 and 95.9% of sound pairs), with other changes of that hour too. But three hosts were late for over 20 s of the first, and five of the second,
and near pairs, which no doubt touches, lost as much as the others. Both began about 400 probes after the warm-up. The doubts themselves were not logged.

## Is it safe?
Two of six members sit behind a still queue on a line of 500 Mbit/s, which the load raises by just 1 ms, and all hosts lose 10 to 40% of their time. On 40 seeds each way, of 40 s:

| lines of 160 that were ever taken for idle | before | after the first mend |
| --- | --- | --- |
| downloads; uploads | 4; 4 | 1; 0 |

No frame was played late in any of those. So it is safer than it was, and not proof.

With all of the changes, no frame was late or could have been in `chaos` from seed 9300001: 500 each of `--clocks`, `--queues` and `--clocks --lopsided`, and 26 of `--lines`. The least margin was 0.47 ms.
Nor in 40 of `--still-queues` from 9200001. They broke promise 3 or 4 in 67, 258 and 67 of the 500, where other seeds [once had](clock-interval.md#whole-meetings) 54, 249 and 65.

## Tried, and left out
- **A tolerance from the gaps and from all links' lower quartile,** alone, had taken downlinks in doubt at 12 s from 19 to 15 under stalls of 30%. We had then guessed that longer phases were needed. Leaving a phase out does as much, and needs no new message.
- **A first probe at 0.7 s, not 1.6,** leaves 12 cameras of 40 in doubt as they come on, not 20. It would overlap the first measurement of a thin line, and the pictures came no sooner.
- **A heavier load** would be a larger signal, but a busy uplink has no room for it.
- **The line's own rate,** by dispersion, would show that a cable's queue must rise by 6 ms and not 1. It is the rate of the slowest hop, which need not be the one with the queue.

## What stands in the way
A host that loses over 40% of its time is itself a queue that wanders, with sharp floors 10 to 20 ms up. In `slow/steal`, 4 downlinks and 3 cameras are still in doubt at 16 s.
Their charge is also twice what it need be, since it goes by the highest recent round trip, stalls included.
