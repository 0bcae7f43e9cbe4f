# A thin line with hardly any buffer was overrun tenfold, for good

**How it showed.** In `chaos --lines --seed 12000109`, members with 200 to 1,000 kbit/s and 10 ms of buffer offered 2.9 Mbit/s to the end: 66 breaches. In `limits/jittery-policer` a line of 2.7 Mbit/s was taken for 7.7.

**Causes.**
- Loss is counted in datagrams, and small ones slip into a buffer that large ones find full. So the first cut fell far short, and the loss stayed. It was then taken for the path's own, the first guess was put back, and nothing tested that verdict again.
- A busy node whose traffic passes a policer tries 30% more. Its own probes counted as that traffic, so an idle node raised its estimate with each long probe.

**Fix.** A loss of a quarter or more must outlast two cuts, and even then only a probe restores the estimate. Probes are no load.

**Tests.** `known.limits/shallow-lines`, which is red at three times a line's rate, `UplinkCapacity.AnIdleNodeDoesNotTakeItsOwnProbes*` and `UplinkCapacity.ProbesRestoreWhatALossOfHalfHasCut`.

| shaken runs | before | after |
| --- | --- | --- |
| `limits/jittery-policer`: with a breach, and the worst | 5 of 6, 238% | 1 of 6, 7% |
| seed 12000109: the worst | 910% | 57% |

**Cost.** A node whose own link really loses half of its datagrams can keep a low rate for as long as that lasts. It used to get its rate back after 3 s. It does so within 5 s of the end. That is [mended for a link that loses both ways](bug-loss-or-overflow.md).

**Still open.** Both still breach now and then, for a second or two: `known.limits/jittery-policer` and `known.limits/shallow-lines`.

**Found by** a fixer, among fresh seeds of `chaos --lines`.
