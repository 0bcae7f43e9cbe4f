# A chair with a new folder and a slow clock closed a vote without its ballots

**Found by** a tester of the mended closes, on real processes, 3 times of 3.

**How it showed.** Three members voted Yes and left. The chair imported her key into a new folder, with a clock that was slow by more than the question's age (120 s and an hour were tried), and met one member who had the question but no ballots. `vote` exited 3, but a plain `close-vote` exited 0 and closed at 0 to 0.

**Cause.** `CloseWait::poll` took a question for new by its date, and a chair who is alone with one member goes by her own clock.

**Fix.** A question is new only if this run asked it, or was up to date when it came. A date can still make it old, as after a sleep, but never new.

**Test.** `AVote.NorFromANewFolderWithASlowClockBesideOneWhoMissedTheBallots`.

**Cost.** A chair who has never been up to date in this run needs `--now` to close another chair's question.
