# Behind a shallow buffer, a shrunken line was overrun for seconds, and not found when it was back

**This is mended in part.**

**How it showed.** In shaken runs of chaos seed 700007, a line of 3.9 Mbit/s with 10 ms of buffer was offered 6.2, 11 s after it shrank. In the uplink's model, a line with 3 to 10 ms of buffer fell from 20 Mbit/s to 0.3 or 2, and came back after 20 s.
Of 480 such runs, 148 overran it after the 10 s, and 295 had under half of their capacity 15 s after it was back.

| cause | fix | test |
| --- | --- | --- |
| Probes read the right rate again and again, but a queue under 7 ms never counted. | Once a probe has overflowed, a short queue counts, and so does a very clear one while the line has been better. It may be the host's own, so it never shows more than the line has been. | `UplinkCapacity.ALineThatIsBackIsFound*` |
| On a trickle, one datagram takes 30 ms. That looked like a queue that sending less did not cure, so the old estimate was put back. | After heavy loss, a delay that one datagram explains is the node's own. | `UplinkCapacity.TheTimeThatADatagramTakes*` |
| A probe that found far less was forgotten if the second was lost, or a cut came first. | It is followed up after a second, and a cut goes no higher than it. | `LineEstimator.ACutBearsOut*` |
| Each cut for loss took 3.5 s, and fell short, as loss is counted in datagrams. | Heavy loss cuts a guess or an earlier cut after 250 ms. On a thin line with no queue, the loss counts twice. | `LineEstimator.HeavyLossCutsAGuess*` |
| A cut for loss alone could leave no room for the probes that would undo it. | They may overfill. | `UplinkCapacity.ProbesRestoreWhatALossOfHalfHasCut` |

Now 3 of those runs overrun, and about 120 stay low.

**Cost.** A node whose link loses half on the way out alone is cut deeper while that lasts. A short queue at the host can bring an estimate back to what the line once was, until real traffic cuts it again.
Beside a transfer, `lines/upload-bloated` missed in 7 of 36 shaken runs, where it had in 4, and its dips were deeper: to 234 kbit/s, for 304. That may be a cost of these mends, or [luck](bug-lucky-runs.md).

**Still open.**
- With no cap and 5 ms of buffer or less, the line is never measured, and a short queue shows more than it has been. It can then stay low after a dip: `known.shallow-stays-low`.
  Believing short queues without that bound was not kept: behind a policer it would measure the LAN.
- Where the buffer holds less than one datagram and the path loses a tenth, an overrun of up to 30% hides in the usual loss, and can last: `known.limits/shallow-lines`.

**Tried.** Counting the loss twice on every line left a policer of 8 Mbit/s at half its rate. Cutting at once for a loss of half, just after a queue was put down to a transfer, took a camera to 80 kbit/s beside a real transfer in 3 of 60 runs.

**Found by** a fixer, in shaken runs of a known bug. A tester had suspected the estimate that stays low.
