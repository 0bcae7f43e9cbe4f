# The forecast said yes because a relay had crashed

**Found by** a tester of the operator's tools.

**How it showed.** For 11 s after a crash, `chair check` counted 11 open ports among 5 nodes, and gave a yes to a call that was tight.

**Cause.** A branch that has gone to another parent stays in its former parent's digest until that expires.

**Fix.** While the digests hold more nodes than are in touch, there is no yes. The command waits for up to 20 s, and the page says that it is waiting.

**Test.** `Forecasts.GiveNoYesForACall*`.

**Cost.** That wait.
