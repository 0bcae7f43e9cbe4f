# A guest who left soon after its host woke was dated by the host's sleep

**How it showed.** A guest's only host was paused for 40 s. The guest stayed, and closed its tab 20 s after the pause. Its row ended when the pause began.

**Cause.** For 30 s after it woke, a host gave the time at which it fell asleep for every guest who went.

**Fix.** It gives that time only for a guest whom it had then, and has not heard since. What it reads in the first 2 s does not count, for that may have waited in its socket.

**Tests.** `AGuestOfAPausedHost.*`.

**Cost.** None.

**Found by** a tester of the attendance.
