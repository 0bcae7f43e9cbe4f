# A caller who hung up at a paused bridge was `left`, late by the whole pause

**Found by** a tester of the connectors, 2 times of 2, with a pause of 45 s.

**Cause.** The goodbye waited in the socket, and was dated when it was read. So was the last sound of a line that died in the pause.

**Fix.** Whatever ends a call within 2 s of the bridge's waking may have waited. That visit is `last heard` when the pause began.

**Test.** `Calls.ThatEndWhileTheBridgeIsHeldUp...`, and the tester's script on real nodes.

**Cost.** A caller who really hangs up in those 2 s gets the same.
