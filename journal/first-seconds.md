# What a call's first seconds leave behind

**The problem.** On real processes, `call-200.toml` had 5.4% useless bytes against a goal of 5%, and the simulator said 3.7%. Real runs had [always been worse](real-runs.md), by up to two points,
and nobody knew why. We blamed [the latest change to requests](wasted-rounds.md), on the strength of one run of each version.

**That was wrong.** Taking turns, the version before it gave 5.3 and 5.5%, and the new one 5.5, 6.1 and 6.3%. One run without reminders gave 4.9%, and we would have believed that too. Repair was 0.03 of a useful byte in every run. What varied was parity, from 0.07 to 0.09,
against 0.057 simulated. So we had each node write down, every 2 s, what its parity was for.

| MB a second, all 200 nodes | spares for viewers | mixes | wards' margin | pressure on the processor |
| --- | --- | --- | --- | --- |
| real, as the cameras start | **90** | 22 | 3.6 | 0.20 |
| 4 s later | 2.6 | 27 | **4.9** | 0.20 |
| 22 s later | 1.4 | **25** | **4.0** | 0 |
| simulated, as the cameras start | 41 | 3 | 2.0 | 0 |
| 16 s later | 0.9 | 15 | 2.1 | 0 |

It was a chain of two faults, and the simulator had only the first link.

1. **A new subscriber could not yet say that it had time to ask.** It learns that from its first frame, and said so at its next renewal, up to half a second later. Until then its gateway put a spare on every frame.
   With 40 cameras starting, that is a fifth more datagrams at the worst moment, and a real host that is three quarters full falls behind.
2. **The [guardians'](guardians.md) margin counted every miss, and forgot them over minutes.** The misses of those two seconds doubled it, and the whole scored call paid.

## What was changed
- A subscriber renews as soon as it knows that it can ask. Simulated, the worst fifth of a second has a quarter of the spares that it had. This also applies to every switch of camera.
- The margin (`route/mix_margin`) ignores a tenth of a second in which over 12% of frames are missed, and the second after it. Of any other it counts two misses at most. It moves twice as fast, both ways.

With the second change alone, the margin peaked at 2.6, and two runs of 30 s had 4.5 and 5.0%. They played 99.97% on time, not 99.98: the needless mixes had been buying something.
With both, [three whole runs](real-runs.md) had 4.1 to 4.4%, played 99.98%, and took 0.085 of a core a node where they had taken 0.091. On 13 simulated meetings with faults, the new margin made no difference that shows through the noise.

## What we should have seen
Viewers' bids [had exactly this fault](parity-budget.md#the-first-four-seconds), and were mended for it. We did not look at the margin then.
Any sum of past misses that buys load needs both an upper rate and a way to tell an outage from a loss.
