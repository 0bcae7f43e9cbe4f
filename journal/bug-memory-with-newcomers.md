# Memory grows in a meeting that newcomers keep passing through

**This is open.**

**How it shows.** In `scenarios/hour.toml` 20 people see 360 more come and go. The heap of all nodes and the network together peaks at 18, 26, 34, 40, 49 and 55 MB in each ten minutes.
That is about 2 MB more for each node in the hour, and no end to it showed. [At aa7bb87](chaos.md#an-hour) it stayed near 10 MB.

`Memory.StaysFlatThroughMinutesOfChurn` plays only the first six minutes, and passes narrowly: 16.5 MB where 17.0 are allowed. It has failed once, with 16.80 for 16.58.
The later mends of the vigil did not cause that: before them the six minutes ended at 16.4 MB, and the hour at 54.

**Cause.** Not traced. Every node keeps the meeting's record, which grows with each newcomer, so that is the first suspect. A heap profile of the first minutes named no single culprit.

**Test.** `known.memory-with-newcomers`. It takes ten minutes, and so runs only with `TIDEMESH_LONG_TESTS=1`.

**Tried.** No mend yet.

**Found by** a fixer, who played the whole hour after the short test had failed.
