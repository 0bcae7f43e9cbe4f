# A thin host's own visit reached the others only after half a minute or more

**How it showed.** 29 real nodes joined at once through a host with 1.5 Mbit/s, and chatted. No other node had the host's visit for 28 to 54 s, in three runs. One of them printed the attendance without it, and exited 0.

**Cause.** The host writes its visit while it is alone, so it is never pushed, and spreads only by a comparison. Every step of that leaves by the history lane. The host has filled that lane with pushes of other people's visits, one for each partner,
and it drains at under 1 kB a second. The others keep asking meanwhile, and the answers outrank history. It is what [an earlier fix](bug-visit-never-spreads.md) left.

A node called its attendance complete once its witnesses agreed with it, though all of them lacked the visit of somebody whom they listed.
The news lane had the same fault. In virtual time a host with 600 kbit/s passed on so much of others' chat that its own message and hand took over 20 s.

**Fix.**

- The attendance is not complete until the node knows who is there, and has a visit by each of them. `attendance_lacks` and the command name those who have none.
- What a node writes, other than orders, goes to three members who have caught up in a lane of its own. If there are none yet, it goes when their summaries come.
- Other copies of the visits section are pushed only while the history lane is clear.

In four rushes through a host with 1.5 Mbit/s its visit was everywhere within 4 s, where it had taken 13 to 23 s. With 600 kbit/s it took up to 2 s, and over 40 s before.

**Test.** `ThinHost.*` and `WithoutAVisit.*`.

**Cost.** Up to three more copies of an entry that was written with too few partners. `attendance` waits about a second longer at a node that has just started.
It exits 1, after printing the rest, while somebody is listed who has written no visit: one who crashed while catching up, for half a minute, or a changed node until it is removed.
That holds up no order, and the page still offers the download, with a note.
Behind a host with 600 kbit/s some nodes still take half a minute to call their attendance complete, as they did before.

**A test raced with it.** `ChairingTest.WhatIsBadOrNotAllowedGetsOneLineAndChangesNothing` compares the whole state before and after, and could take the first before the attendance was complete. It now waits for that.

**Found by** the outside check of the promises at c352d88.
