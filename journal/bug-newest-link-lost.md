# Joining by an older link lost the key of the newest

**How it showed.** A deputy replaced the link, and later started with the line that it had first joined by. From then on nobody could invite.

**Cause.** The link on the command line always replaced the stored one, which was the only copy.

**Fix.** The keys of the last 32 links are kept in `meeting-ID.tickets`. The node uses whichever is in force.

**Tests.** `ChairingTest.JoiningAgainByAnOlderLinkDoesNotLoseTheNewest`.

**Cost.** One more file in the state folder.

**What the fix broke.** A tester of it found that a member who joined by a newer link, and was first in, went by its old log and gave out the old one. The node now changes links only once it has caught up, or has been turned away. Until then `invite` refuses. `ChairingTest.AMemberWhoIsFirstInByANewerLinkDoesNotGiveOutItsOldOne`

That in turn left the link's own maker without it, if it was first in by an older one, as another tester found. A node that is given a link which it has had before changes at once. `ChairingTest.NorIsItsMakerRefusedTheNewestForBeingFirstInByAnOlderOne`

**Found by** a tester of the core, with real processes.
