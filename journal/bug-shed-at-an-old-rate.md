# A camera that was shed during a screen share stayed shed

**How it showed.** A viewer with 900 kbit/s shed a screen of 800. It played nothing of the plain camera for a minute afterwards.

**Cause.** A viewer learnt a camera's rate only from its route, and a shed camera has none.

**Fix.** A member announces its camera's ceiling, and a camera that is not fetched counts for no more than that. Trying a shed camera now and then would have filled the line each time, and cost speech.

**Cost.** Two bytes in a camera's announcement, and an announcement when its ceiling changes.

**What is left.** A guest's ceiling is not announced, so its camera still waits for the downlink's estimate to lapse.

**Test.** `Shedder.ACameraThatWasShedComesBackOnceItsCeilingFits`.

**Found by** a tester of the media path.
