# One clock that was ahead made a cut-off chair's lock put out somebody who was in (partly open)

**How it showed.** Somebody came beyond a cut, and the chair then locked the door or replaced the link. Their clock was ahead, or that of their witness, or the chair's was slow. They stayed out.

**Cause.** The chair took two dates as they stood: that of the visit and that of a sighting. Both had to be before the order.

**Fix.** It still takes two clocks, so that one wrong one lets nobody in. But each date is first put right by what that member's summaries show of its clock, against the clock that dated the order.
A second witness can stand in for the visitor's own date. So can the fact that this date has yet to come, since that clock is then known to be ahead.
Those two need a sighting from before the order. They now hold only for a link: at a door they [let leavers in](bug-leaver-through-the-lock.md).

**Tests.** `UnseenMembers.AlsoIfTheirClocksAreAhead` and those after it. `.DoNotIncludeAStrangerWhateverOneClockSays` and `SeenBefore.NorByAFastOne` guard the other side.

**Cost.** A stranger who slips in beyond a cut stays in if its clock is ahead and its witness's is slow, and the chair cannot read that one. Before, both had to be slow. A chair reads only the clocks of those who talk to it, and only until it restarts: its own may have been set since.

**What no fix can mend.** Say the order is at 12:00:00, the visit says 12:00:30, and the only sighting says 11:59:30. The chair hears of them at 12:05, when the visitor has gone and the witness has restarted.
Either the visitor came at 11:59:30 by a clock that was a minute ahead, or at 12:00:30 before a witness whose clock was a minute slow and has been set since. Every entry is the same in both, and nothing crossed the cut to order them.
One must stay in and the other out, so any rule is wrong for one. This one keeps both out. `known.lock-on-fast-clocks` shows that.

**Found by** the fixer of [the first such bug](bug-lock-strands.md).
