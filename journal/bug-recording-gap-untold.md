# `record` said nothing when speech did not reach it

**How it showed.** The recorder's node was cut off or removed, or the recorder was stopped for 2 s. The file lacked up to 20 s of speech, and the command gave a clean report.
By reading, a camera that the node had shed, as when it falls back to thumbnails for a page, stood still with no word either.

**Cause.** The recorder told only of what it lost itself.

**Fix.** `src/recorder/gaps.cpp` follows missed frames, the node's standing and its status. It tells once for each member of 0.3 s of speech missed at once, or over one packet in twenty, and of a stream that is shed, too far or unreachable. It tells once that the node is cut off or out.

**Tests.** `Gaps.*`, `Saving.ARecorderSaysThatItsNodeWasRemoved`.

**Cost.** A status each second. A speaker who crashes is told of too. As for every other loss, the command still exits 0, and a shed camera still stands still.

**Found by** a tester of the clients.
