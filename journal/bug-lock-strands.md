# A chair that had just woken, or was cut off, locked the door on members who were in

**How it showed.** Eight people joined while the chair's laptop slept, or was cut off. It locked the door, and some or all of them were put out until a chair admitted each.

**Cause.** The door waited for the visits only after a start, and not after a pause or a cut. A chair with no link cannot wait at all. And nothing corrected a roll for somebody whom the chair had not listed.

**Fix.** For 30 s after a pause or a cut the door waits for the visits, and the command waits with it. And the chair's node adds to its roll, of a door or a link, whoever it later learns was in at the time (`unheard.cpp`).
That takes the member's own visit and another's sighting, both dated before the order. A node that has not yet been in touch since it closed the door notes that on its disk.

**Tests.** `UnseenMembers.*`. The drawn meetings' judge now knows a door's page that has been corrected, as it did a link's.

**Cost.** Those beyond a cut are out for a second or two as it heals. A changed node that the chair had not heard can date a sighting back, for three minutes. It could have planted that key before the lock too. There is a new kind of record on the disk.

**Limits.** Somebody has to bring the evidence. At first that [could not be one who was shut out](bug-lock-on-strangers.md).
Somebody whose clock is ahead, or whose witnesses' clocks are, [seemed to have come after the order](bug-lock-on-fast-clocks.md).

**A chair that had company** forgot after a restart that there might be others, and any chair did after a new link. It now keeps that note for 12 hours at least, for the link too, and with it whom it has heard out.
That costs two more kinds of record, and about 50 bytes for each member and order. Tests: `UnseenMembers.AlsoIfItHasCompanyAndIsRestarted`, `.AlsoIfItReplacesTheLinkAndIsRestarted`.

**Not taken.** Refusing the door to a chair who is alone: that is how most calls begin.

**Found by** a tester of the core.
