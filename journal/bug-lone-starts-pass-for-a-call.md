# Two who each started alone passed for a call

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** One evening the organiser started her node for a few seconds, and found nobody. The deputy did the same 20 minutes later. Next morning they were first in, and `chat` exited 0 without a call that both had missed, or without what was said after both had left. With the starts two hours apart it exited 3.

**Cause.** Any two nodes that wrote of their visits in one hour of the clock were taken to have met. That shortened the break, and made all others look as if they had stayed away from a call.

**Fix.** Such an hour counts only if visits of two of them overlap, or there were guests (`Overlaps`). A visit that ended in a crash lasts until its run's last sign, once that run is sealed. It is judged when asked, since the end of a visit can come long after its beginning.

**Tests.** `TwoLoneStarts.*`. Two failed without the fix, and one guards against a false alarm.

**Cost.** About 200 bytes of memory for each visit.

**Two who wake.** A tester of the fix had two shut their lids in a call, and open them in turn that evening. Each then wrote the end of the morning's visit, so two visits that overlapped were filed under the evening, and `chat` exited 0 as before. A visit that ended over an hour before an hour began now shows no company in it. `TwoLoneStarts.NorAreTwoWhoEachWakeAlone` failed before.

**Left.** Two chairs who are in at the same time, and cut off from each other, still count as a call. So do two of 0.1.0 or 0.2.0 in one hour. `known.both-missed-a-call` has the general case.
