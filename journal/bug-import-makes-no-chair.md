# The organiser's key made no chair of a deputy who had yet to hear of its dismissal

**How it showed.** A deputy was dismissed while off, came back first, and imported the key. Its lock and its removal exited 0. When a member came they were void, and it was an organiser who could give no order.

**Cause.** An import wrote no appointment if the node's own log said that it was a chair. That log was old.

**Fix.** An import always writes one.

**Test.** `Dismissing.TheKeyMakesAChairOfADeputyWhoHasYetToHearOfItsDismissal`.

**What failed.** At first the new appointment made a `mute --all` count against that chair, whose page then turned its microphone off. A tester of the fix found that. `Stops.NorAChairWhoImportsTheKey`.

**Cost.** One more entry. A dismissal that is dated after the import, by a clock that is ahead, still wins; the node then says so, and a second import mends it.

**Found by** a tester of the operator's tools, with real processes.
