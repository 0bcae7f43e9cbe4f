# Phones played under 98% just after an untold shortage

**This is mended only in part.**

**How it showed.** In `rate-swing`, in the 2 s after the grace. `rate-swing-onset` is those seconds alone: six phones fell short, the worst at 96.7%. With 200 people none does.

**Cause.** A phone has no time to ask, so it lives on mixes and parity, which it buys with its [loss weight](../docs/redundancy.md). After the overload it could afford none, and had no guardian for over 4 s.
- Everybody had missed frames in the overload, so every weight was high for long after the cut. Symbols are priced by the median weight, and cost a phone 100 to 700, where they had cost 1.5.
- Each stream learnt its weight alone. A viewer of forty cameras has missed 2% of two seconds when each stream has missed about one frame.

**Fix.** Misses are forgotten while a large cut is on its way. A viewer behind a slow last mile also goes by what all of its cameras miss together.

**Tests.** `APair.WeighsNoMoreForWhatItMissedBeforeRatesWereCut` and `AViewerOfFortyCameras.*`. With the joint weight for every viewer far from its upstream, the first 96 s of `rate-swing` kept every promise and expectation on seed 1.

**What is still open.** Public members, who alone can serve phones, stay past their goal for over 5 s. Viewers flee their gateways in the first second, links double, and the mesh then takes up to a quarter of a public uplink.
So the margin is a few frames either way. With the rule as it stands, `known.rate-swing-onset` has no phone short, but one member of the `slow` group at 97.6% of its video and 96.5% of its speech, and the whole scenario has not been played.

**Traced since.** A phone's senders are all public, and all shrink together. It took their queues for one on its own downlink: 23 of 30 shed all but five to eight of their cameras for 2 s, and then came back at once to uplinks
that others had filled. Now a downlink that does not hand its datagrams over back to back waits 0.8 s more before it is taken to be short, unless colleagues share it or it has just been short (`EveryLinkQueues.*`).
In one run of `rate-swing-onset` with each rule, that took the breaches from five to two, the worst from 97.0 to 97.8%, and the longest freeze from 4.1 to 2.6 s. So it still fails. The phones that miss are behind five public members of one region, whose
load stays at about 1, and whose symbols cost 100 to 500. A line that is short behind a transfer, or that delivers in bursts, now sheds 0.8 s later.

**Cost.** More parity goes to phones that are missing frames.

**Tried.** Forgetting alone left three phones short, the worst at 97.3%. Giving every viewer the joint weight mended them, but in a small meeting with late encoders all bid at once, and 5 seeds of 8 broke promise 3, for 1.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
