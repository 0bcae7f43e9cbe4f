# Honest gateways were accused just after a cut, and the cameras later settled too low

**How it showed.** `Shortage.SoTheyDoAThinBridge` failed from 44e859e on: the cameras totalled 1,470 kbit/s behind a bridge of 2,750, where over 1,650 is asked.

**Cause.** Viewers do not hold missed frames against a gateway [across a cut](bug-false-pause.md). But a node takes over 2.5 s to be sure that it is cut off, and the frames are missed in just that time.
Members on the source's side said that they were getting them. So honest gateways were left 19 to 26 times within 3 s of the cut, and were passed over for 30 s. That outlasted the shortage, which came 13 s after the cut.
With no questions asked, the same runs kept 1,700 kbit/s.

**Fix.** A gateway's word that a stream comes across a cut is taken for 4 s, while the viewer tests it. Saying it again within 30 s gains nothing. A gateway that sends nothing for a second is still asked about.

**Tests.** `AClaimedCut`. `Shortage.SoTheyDoAThinBridge` is an ordinary test again, and passed 12 of 12 shakes.

**Cost.** A gateway that claims a cut can keep back some frames for 4 s longer.

**What failed.** Excusing the gateway only once the source had stopped answering came too late: 2 of 14 shakes still failed. Taking its word for good passed, but would let any gateway skim.

**Still open.** `known.shallow-cut-for-loss` was laid to the same commit, but the trace does not bear that out. It missed in 2 of 10 shakes, and in 1 of 10 with no questions asked at all. In its own run no gateway is left, and only 8 questions are put.
In all three misses some camera was a little under its ceiling before the loss rose, and the cut was deep enough half a second late. Why was not traced, and nothing was changed for it.
In the other shakes of that test, viewers left honest gateways up to seven times. Their uplinks were 84 to 99% full. Excusing those would let a cheat say the same.

**Found by** a scenario test, and by shaking it before and after that commit.
