# A real run whose nodes starved for a core counted as valid

**How it showed.** `run.SmallCall` failed once in two runs beside six busy loops on two cores. The run said that it was valid, and exited 1 where 3 was due.
With the nodes held back on purpose, a run that played 42% of its frames was valid, with a `lab_lag_ms` of 0.7.

**Cause.** `lab_lag_ms` measured only the lab. As root the lab runs in real time, so it kept time however long the nodes waited.

**Fix.** Ten times a second the lab reads from the kernel how many turns each node has had on a core, and how long it waited for them. Each turn counts in
`lab_lag_ms`, as late by the mean wait. The same starved run now shows 64 to 312 ms, and exits 3.

**Test.** `run.Starved`.

**Cost.** One small file is read for each node ten times a second. A mean is never more than the worst wait, so no healthy run becomes invalid, but a few long
waits among many short ones still pass unseen. A kernel without `/proc/PID/schedstat` gives no figure.

**Tried against the fix.** It was read by somebody who did not write it, who found no fault and ran nothing new.

**Found by** the review of b8965d0, in its part on the tests and the journal.
