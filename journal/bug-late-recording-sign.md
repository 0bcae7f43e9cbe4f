# A latecomer took part for seconds before it was shown that somebody records

**How it showed.** In virtual time, with 1,000 signals in the log and uplinks of 2 Mbit/s, a latecomer was admitted and able to send for 9.6 s while its `recording` was empty. One who woke from sleep, in a meeting of three, was so for 15 ms.

**Cause.** A node takes part once it has the orders. Signals are compared only after that, in no useful order and at the pace of history.

**Fix.** A member who answers a node that is catching up first sends it the signals of up to four who are recording. Both figures are now 0.

**Tests.** `RecordingSign`.

**Cost.** Up to four entries twice a second to each node that is catching up, and only while somebody records. No format changed.

**Limits.** Nothing waits for the sign, so a lost datagram can still delay it. It shows only once the latecomer has heard that the recorder is present. And a recording begins as its sign goes out, not when everybody has it.

**Found by** somebody during the round's mending. Who it was is not recorded.
