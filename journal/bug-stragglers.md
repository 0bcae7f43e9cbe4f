# The last misses of an outage bought parity for ten seconds

**How it showed.** An outage's misses raise no loss weight, since parity would not have helped. Those that straggle behind it once raised none either. That test went with
the rule that it was written for. Under the new rule, one straggler raised a pair's weight from 1 to 3.7.

**Cause.** `LossWeight` left out only the run of misses itself.

**Fix.** It leaves out the 30 frames after such a run too.

**Test.** `control.APair.WeighsNoMoreForAnOutagesStragglers`.

**Cost.** A pair that really has become lossy asks for more parity up to a second later, if it has just missed four frames in a row.

**Found by** its fixer, on restoring a test that had been eased.
