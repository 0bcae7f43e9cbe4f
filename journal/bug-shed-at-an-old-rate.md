# A camera that was shed during a screen share stayed shed

**How it showed.** A viewer with 900 kbit/s shed a screen of 800. It played nothing of the plain camera for a minute afterwards.

**Cause.** A viewer learnt a camera's rate only from its route, and a shed camera has none.

**Fix.** A member announces its camera's ceiling, and a camera that is not fetched counts for no more than that. Trying a shed camera now and then would have filled the line each time, and cost speech.

**Cost.** Two bytes in the announcement of a camera whose ceiling is not the usual 400 kbit/s, and an announcement when its ceiling changes.

**Guests.** Their ceilings were at first left out. A host now adds one to its *hosting* entry, for two bytes, once that guest's has been above the usual.

**Test.** `Shedder.ACameraThatWasShedComesBackOnceItsCeilingFits`, `Guests.HaveTheirCeilingsToldOnceAScreenHasRaisedThem`.

**Found by** a tester of the media path.
