# A caller talked to nobody, and was not told

**How it showed.** The bridge's node was paused or cut off for 60 s. The caller heard silence, and the bridge printed nothing.

**Cause.** It took an open socket for a live meeting.

**Fix.** `Breaks`, in the client library, has a connector ask for a status each second. It tells four breaks apart: its own pause, a silent node, a node that is cut off, and members who have fallen silent. A silent node is treated as one that has stopped. In a cut the callers are told, but stay in: the node's own guests still hear each other, and the only other member may merely have crashed.

**What failed.** In that last case the first wording, "cannot hear you", was false, and came each 20 s. The voice now says that part of the meeting may not hear them: twice, and then each three minutes. Nor does the captioner then mark a gap beside the lines that it has written.

**Tests.** `AConnector.*`, `Calls.AreToldOfANodeThatHangs...`.

**Cost.** One status a second.

**Found by** a tester of the connectors.
