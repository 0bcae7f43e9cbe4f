# After an upgrade under a running node, commands aborted, or said that an order was saved

**How it showed.** The package was upgraded while a node of version 0.1.0 ran on. `chat`, `attendance` and `chair new-link` aborted. `chair remove` exited 0 with "Saved here", though that node answers before it has written anything.

**Cause.** The local API has the same version number in both. The commands read keys that the older state lacks.

**Fix.** A command that finds such a state gives no order, and exits 1 with a line that says to restart the node.

**Test.** `CommandLine.ANodeOfAnOlderVersionIsGivenNoOrderAndIsNamedAsSuch`.

**Cost.** None. `leave` stops such a node, and then exits 1, as it cannot learn whether everything was saved.

**Found by** a tester of the operator's tools, with real processes.
