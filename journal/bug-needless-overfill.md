# After a needless cut, the probes that found a line again overfilled it

**This is mended in part.** It was [first seen](bug-deep-bucket-false-cut.md) behind a deep bucket. This entry has what else tracing 27 drawn meetings with a breach found about probes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A line that never changed, or had come back, was offered up to four times its rate. | After any deep fall, probes could double without a bound. | They keep each second within the last sure figure. If more passes than the bucket and the fallen line could let through, that figure is restored. If they find nothing, the bound lapses. | `call.caps/deep-bucket-mostly`: 6 of 24 shaken runs still breach the cap, where 16 did |
| An idle node cut itself to 100 kbit/s, again and again. | What its own probe lost in a full buffer counted as its traffic's loss. | Samples that span a probe which outweighs the load count no loss. | `LineEstimator.WhatABurstLoses*` |
| Probes overfilled a thin line until 14 s after the start. | Each lower figure on the way down from a cap or a guess counted as a change, and bought 6 s more. | Only a fall from a figure that was borne out does. | drawn meetings only: `chaos --lines` seeds 23000465 and 23000969 |
| The same after a line shrank, until 10.2 s. | The first cut was put down to a transfer, and the time was counted from the second. | It is counted from the first. | `caps/starved-bucket` |
| Rounds took so long that they ended after the 10 s. | One lost probe ended a round, and the next began again from 300 bytes. | A short probe is tried twice more. Those under 4 KB grow fourfold. | drawn meetings only |
| A known bucket was forgotten, and then overfilled. | One misread probe made it shallow. | That takes two in a row. | drawn meetings only |

With [the mends of shallow buffers](bug-shallow-buffer-unmeasured.md), 298 small harsh meetings (`chaos --lines`, odd seeds from 23000001, up to 14 peers) gained little: 18 have a breach where 20 did,
the seconds over a line stayed at 90, and 51 break some promise where 58 did. Those seeds were also used to find the causes. Most that are left have thin lines with deep buckets.

**Cost.** Behind a deep bucket a line that has come back can be found up to 2 s later. One that comes back only in part can be overrated until real traffic meets a queue. No format changed.

**Still open.** A bucket that holds a second or more is [still overfilled](bug-overrun-lines.md#what-cannot-be-mended) when there is no sure figure to keep within: by a node whose first look comes late, and in the rare looks for a better line. In `known.chaos/23000153` a node gets in 18 s after it started, and uses its cap until it has looked.

## Whoever takes over a site's line
Most of what was left in `known.limits/deep-bucket-false-cut` came when another colleague took over the measuring of the line. It had followed the first one's figures, but knew nothing of what the line was before a fall.
It also went on with a round of probes that it had begun in its first second, for a guess of 3.5 Mbit/s. Now it follows falls as the one who measures does, and drops that round.
The tests are `UplinkCapacity.WhoeverTakesOver*` and `NorDoesItGoOnWithARound*`. No format changed.

Of 48 shaken runs 7 breach the cap where 16 did, in 13 seconds where it was 32. Fresh seeds show no change: 14 of 50 with `--lines` and 4 of 50 without break some promise, before and after,
and of 60 small meetings with sites 11 do, three of them by an overrun. The worst run is no better, at over four times the line: one who takes over still does not know the bucket, and looks for it.

**Tried.** Also taking the best figure so far for a hope of a better line: 25 of 48 breached. Sparing one who takes over its first look: 6 of 48, but behind a deep bucket it could then keep a needless cut for good.

## A node that gets in late
`known.chaos/23000153` went from 635% over its line at c3f8125 to 1,220% at 9563f32. That is the luck of its run. In 48 shaken runs of each, the middle one is 470 and 480% over, and the worst 2,330 and 2,390%.
The node has a cap of 6.3 Mbit/s on a bucket of 247 kbit/s, and nobody to probe in its first 18 s. Nearly every run is 300% over before the bucket is empty, and until then nothing shows the line.
The worse runs are those in which cuts and moves swallow its probes and its timings: the look ends with nothing, and the cap is believed.

| tried, on 24 shaken runs | seconds over the line | worst |
| --- | --- | --- |
| as it is | 211 | 1,710% |
| a long probe that is lost is followed by a short one, with no rise in the load meanwhile | 210 | 1,710% |
| each lost probe halves the pace | 209 | 1,275% |
| the same, with four more tries for two | 217 | 1,275% |
| a node whose first look is late keeps to 500 kbit/s until that ends | 196 | 1,524% |

None was kept. They gain less than runs vary, and the last three would slow ordinary joins.

**Found by** a fixer, among fresh seeds of `chaos --lines`.
