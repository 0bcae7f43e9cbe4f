# A damaged folder gave a part as the whole

**Found by** a tester of the operator's tools.

**How it showed.** One bad sector turned a closed 3 to 1 into 0 to 1. `chat` printed 20 of 32 messages beside members who had all, and none if its file could not be opened. A damaged log changed results too. All exited 0. A log that was only torn made every later transcript fail.

**Cause.** Loading and reading dropped their errors. Two commands checked the disk themselves, and only when alone, so a newcomer hid the damage.

**Fix.** The node keeps the loss until it has had all that a sound member holds, and no verdict is whole meanwhile. The chat's verdict is given after its rows have been read, so a sector that goes bad in a call is fetched again first. Commands with no node use the same rule.

**Tests.** `TheRecord.*`, `AnAnswer.IsPartialFromADamagedFolder…`, `.SoIsOneFromADamagedLogButNotFromATornOne`, `.WaitsForWhatTheDiskTurnsOutToHaveLost`.

**Cost.** Two small records in the log. A damaged node that never meets a sound member fails for good.
