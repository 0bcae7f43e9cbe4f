# Frames were played late on a path that is slower one way

**How it showed.** With 200 ms added to a camera's way out, four simulated seeds played 16,052 frames late. Behind an uplink like LTE's they played 277, and 4,105 between
two people with 155 ms there and 5 back. The judge left all of them out of its verdict once any last mile was over 10 ms lopsided, and said that every promise had held.

**Cause.** A link's clock offset takes half of the round trip for each way, and only 5.6 ms was allowed for the difference. No timing can show it:
see [the proof](../docs/promises.md#what-the-deadline-rests-on).

**Fix.**
- The judge reports every late frame. The lab has lopsided backbones and a wall clock for each node, and `chaos --lopsided` draws them.
- Each link keeps the bounds that causality alone gives (`mesh/causal_bounds`), and a feed carries their sum down the chain.
- The source puts its wall clock in the feed. The viewer takes off what the two wall clocks say that a frame is older by, never less than the timings ask and never more than causality
  allows (`relay/caution`). Repair and parity plan for that.
- A wall clock counts only while causality allows it on nine in ten of its node's links (`mesh/wall_witness`). Two dissenters are always forgiven, and so are those that own to being refuted all round.
  Otherwise one wrong clock in a meeting of under eleven would silence all the right ones.
- `--prove-deadline` takes off all of the way back, and needs no wall clock.

**Tests.** `Lopsided.*` in `tests/chaos`, and `Promises.NoLopsidedLastMileExcusesALateFrame`. What is left is `known.lopsided-and-wrong-clocks`.

**Cost.** The protocol changed: a mesh message of 10 bytes on each link every 16 s, 3 to 15 bytes more in each feed, and one byte in an invitation that has the flag.

| `daily-call`, simulated | pairs served | upload per useful byte | promises |
| --- | --- | --- | --- |
| as it is, with wall clocks up to 2 s wrong: seeds 4101 to 4103 | 100% each | 1.25 | held |
| wall clocks wrong by up to 10, 30 and 100 ms: 40 s of seed 4101 | 100% each | 1.25 to 1.26 | held |
| `--prove-deadline`: 30 s of seed 4101 | 78.6% | 1.76 | promise 3 broken |

All 60 s of seed 31101 were played at c3f8125. With wall clocks wrong by up to 10, 30 and 100 ms it served 100%, 99.97% and 99.996% of pairs, and with the flag 72.0%. None played a late frame.
At 30 ms two pairs broke promise 3, with 92 and 93%.

| `chaos --clocks --lopsided`, 1,000 seeds from 9400001 | played a late frame | could have | broke promise 3 or 4 instead |
| --- | --- | --- | --- |
| wall clocks right | 0 | 0 | 163 |
| wrong, with `--prove-deadline` | 0 | 0 | 265 |
| wrong, without it | 236 | 102 | 100 |

At c352d88, 1,000 seeds from 34000001 gave 0 and 0 with right clocks, 0 and 0 with the flag, and 233 and 88 with wrong clocks and no flag.
The seven simulated reproducers of late frames played none on 20 fresh seeds each.
At 5ad00bc, 1,000 seeds from 45000000 gave 0 and 0 with right clocks, and 1,000 from 46000000 gave the same with the flag. The daily call served 100% and kept every promise on seeds 43201 to 43203.

Of plain `chaos --lopsided`, 163 seeds with right wall clocks and 190 with wrong ones and the flag had no late frame and no negative margin.

**With no witness,** a route of under a tenth of the deadline takes the whole proof, and so does a source with no peer within 180 ms there and back. Such a source is not seen at 150 ms,
[whatever the wall clocks say](bug-false-wall-witness.md). These were tried as well, and left out:
- Every source pays for its own end. Two people 70 ms apart then played 80% of their frames, and `quick/daily-call` missed its bound.
- Every route of over 105 ms takes the proof. That broke nothing in five scenarios, but it cannot tell such a route from a near viewer with a slow uplink, whom promise 3 covers.
- Routes of up to a fifth of the deadline take it. That broke nothing in the same five, but would charge `nasty/three-people` for good what it [cannot afford for seconds](bug-inconclusive-probe.md).

**Also left.** Right wall clocks can be [outvoted](bug-outvoted-clocks.md).

**Tried against it.** Wall clocks that bear a lopsided path out [made frames late](bug-false-wall-witness.md). The flag outlasts a new link and a restart. A link without it took it
from a member who had it, and no longer does (`ProvenCall.TheFlagOutlastsANewLinkARestartAndALinkThatLacksIt`). Nor can it be [left out of a newcomer's link](bug-link-without-proof.md).
With a camera 150 ms lopsided, pauses of either end and a restart made nothing late on three seeds each, nor did a step of its wall clock under the flag. Without the flag, a step of 3 s
made frames late, until [the reading from before it was kept](bug-stepped-wall-clock.md).

**Found by** the review of b8965d0, in its part on late frames.
