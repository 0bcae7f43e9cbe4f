# On a slow disk `leave` reported a failure, and on a hung one Ctrl-C did nothing

**How it showed.** With syncs of 2 s, `tidemesh leave` exited 1 after 10 s, though all was saved. With a sync that never ended, only `kill -9` stopped the node.

**Cause.** The node waited for its last writes without answering clients or signals.

**Fix.** It answers both while it waits. After 3 s it says so, and a second request to stop ends it with exit 1.

**Tests.** `SlowDisk.ANodeThatWaitsForItAsItLeavesStillAnswersAndCanBeStopped`.

**Cost.** Two Ctrl-Cs on a disk that takes over 3 s lose what was not yet confirmed, and the node says so.

**Found by** a tester of the operator's tools, with real processes.
