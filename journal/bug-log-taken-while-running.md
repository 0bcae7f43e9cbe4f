# Orders that were confirmed after the log had been deleted were lost at the next start

**How it showed.** A cleaner removed or emptied `meeting-ID.log` while the node ran. The chair then locked the door and removed somebody, each with exit 0. After a restart the door was open, and that person was in.

**Cause.** The node made the file anew and added only what was new. With no founding or appointment before them, those orders were refused when they were read.

**Fix.** A log that is shorter than the node left it counts as a write that failed. The node warns, and writes all that it holds before it confirms anything more. It also looks as it leaves.

**Tests.** `DamagedFiles.ALogThatIsTakenFromARunningNodeIsWrittenAgainBeforeAnOrderIsDone` and `AndAlsoAsTheNodeLeaves`.

**Cost.** That one answer takes 200 ms longer. What was only in the deleted file, and no longer in memory, is gone.

**Later.** A tester of the fix showed that `chat` then called the rest whole. If memory no longer holds all, the node now leaves a gap in its archive, and `chat` and `attendance` exit 1 there from then on. `LongMeeting.AlsoIfItsLogWasTakenWhileItRan`.

**Found by** a tester of the operator's tools, with real processes.
