# `watch --speech` at the node that sent the speech waited for ever

**How it showed.** It printed "Watching", and then nothing.

**Cause.** A node hands over its own frames only to a watch that names it. With no video wanted, the watch was empty.

**Fix.** The watch names the source if that is this node.

**Test.** `feeds.Vp8AndOpus`.

**Cost.** None.

**Found by** a tester of the clients.
