# A node that was stopped while offline overwrote its true time of leaving

**How it showed.** A member's line died, and the witnesses recorded that it left. Its user stopped the node later, still offline. When it next joined, the row on every disk changed to the time of that stop. So it did if the member had been removed meanwhile.

**Cause.** A goodbye beat any witness, even one that was said with nobody there to hear it.

**Fix.** A node that stops with no link still says goodbye, and adds a departure about itself. That bears the date since which it may have been missed: 5 minutes before it lost its last link, to allow for the witnesses' clocks,
but no earlier than any absence that it has come back from. A witness's date between that and the goodbye is the time of leaving.

**Tests.** `AnAbsence.*DoesNotBeginOnlyWhenTheNodeIsStopped`, `AnAbsence.ThatIsOverDoesNotDateTheGoodbyeOfTheLastToLeave`.

**Cost.** One more entry from a node that stops alone. No format changed. An older node shows the time of the goodbye. A member who lies as a witness can move such a goodbye back to that date.

**What was rejected.** To write no goodbye when alone. The last to leave any call is alone, and would have kept its place behind a lock.

**What the fix broke.** A tester of it found that the last to leave a call, who never has a link, was dated by the word of others whose own line had died. A node whom the others have left by saying goodbye no longer defers to witnesses. `AnAbsence.OfOthersDoesNotDateTheGoodbyeOfTheLastToLeave`

**Found by** a tester of the attendance.
