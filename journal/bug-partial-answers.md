# `attendance` and `chat` gave a part as if it were the whole

**How it showed.** On a node that had just joined, `attendance` printed 1 row of 3,004 and exited 0. So did a node with an old disk, and *Download attendance*.

**Cause.** The commands waited only for the orders. Nothing recorded whether the chat and the visits were all here, and agreeing with another newcomer would not have shown it.

**Fix.** A summary says of each section whether its sender has all of it, and a node decides that for chat and visits by the same rule as for orders. The meeting's state has `chat_complete`
and `attendance_complete`. The commands wait 10 s for that, and otherwise print what there is, say that it is incomplete, and exit 1. The page says so too, and holds the download back.
A node that finds nobody answers from its disk, unless it has never been in the meeting. One that is kept out says that it prints only what it had. Both exit 0, with a note: they know of nobody who has more for them, and no retry would help.

**Tests.** `sim.Of/CatchingUp.NewcomersCallChatAndAttendanceCompleteOnlyWhenTheyAre`, `daemon.ChairingTest.ANodeThatReachesNobodySaysThatItsAnswersAreIncomplete` and `page.incomplete`.

**Cost.** Two more fields in the meeting's state. At 5 Mbit/s a newcomer's `attendance` exited 1 after 10 s, and gave all of 3,004 rows when asked again, 27 s after its start.

**Tried against the fix.** Full sections that differ between nodes held. [A healed partition, a busy chat and a trickle of made-up messages](bug-completeness.md) broke it.

**Found by** the review of b8965d0, in its part on the record, and by the outside check of the promises.
