# A latecomer on a lossy line could speak before it was shown the recording

**How it showed.** In virtual time, with 40% loss, 30 arrivals took part for 525 ms in all with no sign.

**Cause.** The recorder's signal went [ahead of the answer](bug-late-recording-sign.md) that lets a node in, but could be lost by itself. It also showed only once the recorder was on the list of members.

**Fix.** Every summary names one of those who record. A node shows that one until it has counted heads itself. So nothing has to wait.

**Tests.** `RecordingSignOnALossyLine.*`.

**Cost.** One byte in a summary, and 33 during a recording. A lying member can show a newcomer a sign for those first seconds. A recording still begins as its sign goes out, not when everybody has it.

**Found by** reading the limits of the earlier fix.
