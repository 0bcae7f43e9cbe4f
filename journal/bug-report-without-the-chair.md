# The report passed for whole without the time in which the chair's node was dead

**Found by** a tester of [the report's verdict](bug-people-and-report-without-verdict.md).

**How it showed.** The chair's node was killed in mid-call. Whether or not it came back, `chair report` exited 0, and counted only the time that it had seen. For a call with no sound or video, the command said that its user had been no chair.

**Cause.** Only a running node counted blind seconds, and a saved call did not say whether it had ended.

**Fix.** While a call is under way, its file says that it lacks its end. That is taken out at once when the call pauses, when the chair presses *Leave*, or when the node is stopped, so only a crash or a sleep leaves it there. A node that comes back counts the gap as unknown if the call goes on. After a gap of over 15 minutes both reports are marked. `--day` asks a running node for the call that it still holds. The refusal names both conditions.

A tester of the operator's tools then showed the same of a cut: one that began before the first picture, or lasted over 15 minutes, was dropped as the report began anew. A call that is under way within 20 s of such a cut's end now lacks its start. A node that has been alone for over six hours has only outlasted somebody who shut the lid, and is not marked.

**Tests.** `OutageReports.AreNotWholeIfTheChairsNodeWasDead*`, `.ButAre*` and `.LackNoEnd*`, `AnAbsentChair.*`, `SavedCalls.LackTheirEnd*`, and the cases `report-without-the-chair` and `report-cut-short`. The probe `overview` had asked for exit 0 after a crash in mid-call, and now asks for 3.

**Cost and limits.** A saved call may have the fields `lacks_end` and `lacks_start`. Nothing else on the disk tells a crash from a chair who left early. A gap of under 8 s is a hitch. A chair who comes late or leaves early gets the time that they saw, as the report's head says. Nothing marks a call that began beyond a cut which left the chair some company, and until a cut heals the latest call is the one before.

**Two more, found by a tester of that fix.** It measured a gap from the last sample, so a restart of 0.4 s late in a pause made the whole pause unknown: exit 3, and 52% good. And it counted a gap only if the call was under way at one end of it, so 25 s of video between two pauses went unmarked.
A saved call now has `ran_until`, which is also saved during a pause, and every gap of 8 s within a call counts. `OutageReports.AndAfterOneLateInAPause` and `AnAbsentChair.ButLacksWhatMay*` failed before. The second replaces a test that had asked for the wrong answer.
A tester of that found two more. A second restart in the pause forgot the first gap, so `ran_until` now stays before a gap until it has counted. And a crash of 0.1 s could look like 15, so a call is now saved every 4 s, at four times the writes. `AnAbsentChair.LeavesThatGap*` and `SavedCalls.ShowACrash*` failed before.
Still open: a report is marked for nothing if the chair's only company crashed before the call, and speaks within 20 s of coming back.
