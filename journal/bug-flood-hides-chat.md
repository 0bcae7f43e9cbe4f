# A flood pushed chat that was on the disks out of what `chat`, the page and latecomers get (open for a crowd of real keys)

**How it showed.** A message from a day with no chair was gone after a flood and a restart. And 40 made-up guests, whom a chair saw listed, took 40 of 41 shares of the room for older messages. Removing their host brought nothing back, and nothing said that the answer was a part.

**Cause.** Only a chair's word spared an author, since a plain member's would have let the flooder list its own keys. And all who were spared had equal shares.

**Fix.** Any member's sighting now counts, but those whom only that member saw divide its *credit*, and the room is shared by credit (`credit.cpp`). Making up more keys gains a flooder nothing.
Sightings have a store of their own, and the members with the most credit write them. After a removal, and at the start, a node whose chat is full reads its disk again on another thread, and takes back what now has room. Comparisons carry that to the others.
It does so for visits too, and when somebody becomes known: on seed 914043 a visit was pushed out just before the order came that gave its author credit (`Saving.AVisitThatAFloodPushedOut...`). The drawn meeting's nodes now read their disks by the same rule.
`chat`, `attendance` and the page say when a store has reached its bound.

**Tests.** `Flood.LeavesInMemory...`, `.ByMadeUpGuests...`, `.ByKeysThatAMemberClaims...`, `.ANodeSaysWhenItHoldsOnlyAPart`, `Saving.WhatAFloodPushedOutComesBack...`, and `DrawnWithAFlood`, the drawn meeting with a flood of chat or visits.

**Cost.** Up to 8,192 sightings are held beside the visits. Two new fields in the local API. A node with a full chat reads all its saved chat at each start and after each removal, and during a flood up to every 15 s. Nodes of the last version spare other entries, so once a store is full they never agree with these.

**Still open.** `known.flood-by-a-crowd`. Memory is bounded, and a key that really comes in through an open door does all that a person does, so enough of them squeeze anybody's share until they are removed.
Messages by a removed member get only the room that is left, since it may be the flooder (`Log.WhatARemovedMemberWrote...`). At first they got none, and any flood pushed them out for good.
`known.flood-stays-in-sight`: the latest 8,192 are kept whoever wrote them, so a flood stays in sight after its author's removal. Nothing shows who carried it in, and to hide the keys that only a removed member saw would hide real people's confirmed messages too.

**Why no rule mends these two.** A host with 100 real guests, who each write ten messages, leaves the same entries as a flooder with 100 made-up guests, since only the host sees a guest. Both may be removed.
A node that drops the flood therefore drops confirmed messages, which is worse. `Flood.IsNotWhatTheChatOfARemovedHostsGuests...` and the known test have the same input, and ask for opposite results. Only a chair can tell them apart, and an order to delete messages would be a new feature.
Likewise 40 keys that come in and write 500 messages each leave the same entries as 40 people. With one more author that is over the 16,384 that a node holds, so some must go, and nothing says whose. To favour chairs would pass the known test, and help nobody else.
No bounded memory mends that. To hand latecomers what only the disks have could, and has not been tried.

**Found by** a reviewer who attacked the fix of [the flood that jammed the store](bug-flood-jams-store.md).
