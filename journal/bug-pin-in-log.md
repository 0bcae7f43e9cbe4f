# The bridge logged the PIN

**How it showed.** Its standard error had the PIN. The SIP library also printed the bridge's secret name there, for each request that nobody took.

**Cause.** The PIN went the way of all its news.

**Fix.** It goes to standard output, as a node's link does. The bridge now answers every request itself.

**Tests.** `feeds.BridgeCalls`.

**Cost.** None.

**Found by** a tester of the guards.
