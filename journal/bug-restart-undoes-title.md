# Starting the host again undid a confirmed title

**How it showed.** After `chair title renamed`, a quick stop and `host --title call`, the meeting was called `call` everywhere. So it was if the host had lost its log while a deputy renamed the meeting.

**Cause.** `--title` both chose the meeting, by a file that lagged up to a second behind the log, and was given as an order if the log said otherwise.

**Fix.** The file is written with the order. A title that chose the meeting is no order. One that did not is given only after catching up, and only to a meeting that has none.

**Tests.** `ChairingTest.TheTitleThatChoosesAMeetingDoesNotUndoAnotherChairsOrder`, `ChairingTest.ATitleThatWasConfirmedChoosesTheMeetingAfterACrash`.

**Cost.** `chair title` waits for one more small file.

**Found by** a tester of the core, and one of the operator's tools, with real processes.
