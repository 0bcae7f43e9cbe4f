# Over 256 void orders left the nodes with different orders, and no answer whole

**Found by** a tester of the core, on real processes.

**How it showed.** A deputy gave hundreds of orders beyond a cut, closings among them, and was dismissed meanwhile. Afterwards `chat`, `attendance` and `vote` exited 1 at every node, in most runs past a restart too.

**Cause.** A node keeps 256 of a chair's void orders, those with the lowest names. A page of a roll is taken only while its closing is held, but stayed when that was dropped. So what a node kept depended on what had come first. An answer is whole only among nodes with the same orders.

**Fix.** Whatever goes with an order ranks after it, and a roll goes with its closing.

**Test.** `Dismissing.LeavesTheSameOrders...`. Its first form played the cut among five nodes, and passed without the fix, since the deputy had let most of its rolls go. It now also shuffles all that was signed, which fails without it. The tester's case is whole 3 s after the heal.

**Cost.** None in format. Of a flood of void orders, the rolls are now let go before the rest.
