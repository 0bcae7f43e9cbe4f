# A node took its own queue for another's transfer, and overran its line sevenfold

**This is mended in part.**

**How it showed.** In shaken runs of `limits/own-queue`, a node whose line had fallen to 502 kbit/s offered up to 3.6 Mbit/s, 11 s later.

**Cause.** Its first cut was to twice the line's rate, so half of that just kept the buffer full. The queue then passed for a transfer, and the estimate went back to 56 Mbit/s.
Heavy loss rules that verdict out, and ends it. But a full line's reports come in bursts. The loss was read in a lull at the end of the drain, and afterwards never lasted a whole second without one.

**Fix.** The worst loss of the whole drain counts. While the verdict stands, a lull of under a second does not restart the count.

**Test.** `known.limits/own-queue`, which is red if a line is offered three times its rate.

| | before | after |
| --- | --- | --- |
| three shaken runs: the worst breach of each | 445, 615 and 365% | 85, 31 and 0% |
| fresh seeds with an untold change or a transfer: broken, of 91 | 11 | 10 |

**Cost.** A transfer that twice causes heavy loss within two seconds sets off another drain.

**Found by** the fixer of [overrun lines](bug-overrun-lines.md).
