# A node that came back gave out a link that had been replaced

**How it showed.** A deputy replaced the link while the host was away. `tidemesh host` printed the old one and said that it still held, and `tidemesh invite` did the same for a moment. Whoever used it had to wait at the door.

**Cause.** Neither waited for the node to catch up.

**Fix.** Both wait. `get_invitation` is refused if that takes 4 s. A host who finds nobody says that the link holds as far as it knows, and warns when it learns otherwise.

**Tests.** `ChairingTest.AHostWhoComesBackGivesOutNoLinkThatWasReplacedMeanwhile`.

**Cost.** A host who comes back and is first in prints its link after 2 s. It says at once that it is going back.

**Found by** a tester of the core, with real processes.
