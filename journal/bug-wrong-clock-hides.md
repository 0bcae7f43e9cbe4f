# A wrong clock misordered replies, hid hands and the recording sign, and cut its owner off from the chat

**How it showed.** With one clock two hours ahead, a reply sorted before its question and a hand could not be lowered. A machine more than a day ahead could send no chat, and one more than a day
behind saw none. After one call with its date a month ahead, a member's `hand`, `screen` and `record` answered `done` and were seen by nobody.

**Cause.** A node judged others' stamps by its own date: it refused those over a day ahead, and did not follow those over an hour ahead. Nothing checked that the log had taken a node's own entry.

**Fix.** Outside the orders, stamps are one logical clock that follows all that it sees. The only limit lies 8,000 years ahead of the node's date, so that no wrong clock meets it and the numbers
cannot be used up. A hand that the log does not take is an error, and one that an earlier run's entry displaces is raised again.

**Tests.** `WrongClock.*`, `Log.AReplyComesAfterWhatItAnswersWhateverTheClocksSay`, `Log.ACheatCannotUseUpTheStamps`.

**Cost.** Once a clock has been ahead, stamps count up from there until the date overtakes them. Messages that were written on two sides of a cut are then interleaved by count, not by time.
A guest's pass may carry any stamp.

**At the limit.** A cheat could sign at the very limit of a node whose clock was ahead. That node followed it, and the others then refused its owner's entries. Now what a node takes and what it writes have two limits.
The members' date can lower the second, which gets nothing refused. Only a chair's word, with theirs, raises either. Tests: `WrongClock.ACheatCannot...`, `.NorHide...`, `.MadeUpMembersCannotRaise...`.
After such a cheat, a node whose own clock is slow still takes others' entries late until it has heard a chair (`known.last-stamp`), and members who lie together that the date is earlier can misorder the chat until they are removed.
A fixed limit would leave no room above the cheat. Taking later stamps without following them would let it pin its words to the end of the chat.

**Tried against the fix.** One limit for both was made to go by the middle one of the members' dates. That mended the case above, but was undone: made-up members can be most of those whom a node hears,
and could then raise the limit, have honest entries stamped up there, and leave them refused for good, though every clock is right. A limit that rises with the stamps held is no better, as a cheat could walk it to the last number.
In [drawn meetings](drawn-meetings.md), with clocks that jump by hours and months, all ended with the same chat and attendance.

**Found by** the review of b8965d0, in its part on the record. That a clock over a day wrong cuts off the chat was known before.
