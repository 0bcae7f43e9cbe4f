# A chair with a new folder and a slow clock closed a vote without its ballots

**Found by** a tester of the mended closes, on real processes, 3 times of 3.

**How it showed.** Three members voted Yes and left. The chair imported her key into a new folder, with a clock that was slow by more than the question's age (120 s and an hour were tried), and met one member who had the question but no ballots. `vote` exited 3, but a plain `close-vote` exited 0 and closed at 0 to 0.

**Cause.** `CloseWait::poll` took a question for new by its date, and a chair who is alone with one member goes by her own clock.

**Fix.** A question is new only if this run asked it, was up to date when it came, or got it within 5 s of its date while its asker was here. A date can still make it old, as after a sleep.

The first try lacked the third case. A tester then showed a deputy who was refused on a Monday when few were back, though she had seen the question asked.

**Test.** `AVote.NorFromANewFolderWithASlowClockBesideOneWhoMissedTheBallots`, `.IsClosedByADeputyWhoSawItAsked*`.

**Cost and limits.** A chair who is not up to date needs `--now` for a question from before she came. An old question still passes for new if her clock is slow by its age to within 5 s, and its asker is there.
