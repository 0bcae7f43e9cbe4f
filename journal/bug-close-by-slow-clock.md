# A chair with a new folder and a slow clock closes a vote without its ballots

**Open.**

**Found by** a tester of the mended closes, on real processes, 3 times of 3.

**How it shows.** Three members vote Yes and leave. The chair imports her key into a new folder, with a clock that is slow by more than the question's age (120 s and an hour were tried), and meets one member who has the question but no ballots. `vote` exits 3, but a plain `close-vote` exits 0 and closes at 0 to 0. With a right or a fast clock it is refused.

**Cause,** by reading. `CloseWait::poll` takes a question for older than this run by its date, and a chair who is alone with one member goes by her own clock.

**Fix to try.** Use no date: a question is older unless this run asked it, or got it while up to date. It has no test yet.
