# `chat` and `attendance` printed a part of a long meeting, and exited 0

**How it showed.** Once a meeting had more than a node holds, both commands said so on standard error, and succeeded. The rest was on the disk.

**Fix.** They add what the state folder has (`saved_history.cpp`), and visits are archived along with the chat. To fail whenever a store is full would fail every long meeting for good. So a node works out whether it can have missed anything (`coverage.h`):
members let an entry go only after a section full of later ones, or 1,024 by its author. A node that never had that much to fetch at one go marks its log so, and the commands exit 0. Otherwise they print all there is, and exit 1.

**Tests.** `LongMeeting.*`, `Flood.OnlyANodeThatHadTooMuchToFetchAtOnce...`.

**Cost.** For a full store the commands read the whole archive, which now grows by visits too. Two marks on the disk, and two fields in the local API.
A latecomer to a full store, and a full log of an older program, get exit 1 even if nothing is missing. Names in what only the disk has are not shown as vouched for.

**Limits.** What comes across a healed cut is [counted apart](bug-gap-beyond-a-cut.md). The page shows only what the node holds, and says so.

**Found by** somebody during the round's mending. Who it was is not recorded.
