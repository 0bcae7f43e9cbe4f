# A lock put out the telephone callers of a node whose user had pressed Leave

**Found by** a review of the known issues, by reading.

**How it showed.** *Leave* ended the node's stay, so the next lock left it off the roll. Callers have no other host, and went out with it.

**Fix.** A node that has had a caller keeps its stay until it stops. It notes its user's goodbye, and signs that only then. If the door closes meanwhile, the node itself keeps its user out until a chair admits them or opens the door.

**Tests.** `ANodeWithCallers.*`, `ABridge.*`.

**What failed.** The first form refused that user's messages and frames, but still played the call to them, while the chairs saw nobody there. Watching is now a deed of [the gate](bug-signed-before-catching-up.md) too.
That first emptied the node's whole watch list, and a tester of the fix found that it made the callers deaf: the bridge hears by the same list. Each client is now asked for by itself. The same tester found that the bridge's watch counted as a person, so that *Leave* did nothing while it ran. It no longer does, and such a node knocks at a closed door as a relay does.

**Cost.** Such a node is a relay in all but name, so its folder goes on getting the record.

**Left** were the commands, the waiting list and a crash. [Those are mended too](bug-user-of-a-bridge.md).
