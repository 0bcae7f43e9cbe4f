# A guest whose host crashed stayed in the attendance for ever

**How it showed.** A guest's host was killed or paused. The guest moved, and later closed its tab. It had two rows, and the first had no end. In a run with many faults, three guests who never left had 32 rows.

**Cause.** Each host gives a guest a new run, and so a new visit. Only the old host, or those who gave that host up, ended the old one. By then the guest was listed under its new host. And a host said nothing of its guests for 30 s after a pause.

**Fix.** The page keeps its time of arrival if it finds another host within a minute, and visits with the same author and time of arrival make one row. `Witness` follows the list of guests: a host writes the departure of each of its own that drops off it,
and the others stand in for one that has turned to another host. A host that slept for over 15 s gives the time at which it fell asleep. A guest's visit now begins when it is admitted, not when it knocks.

**Tests.** `AGuestsVisit.*`, and `page.guest` counts the rows after a host is killed.

**Cost.** One or two more entries when a guest's host fails. No format changed.

**Found by** a tester of the clients.
