# After outages that a member came back from, its crash showed late

**How it showed.** A member was paused for 13 s and for 23 s, and was then killed. It stayed listed for 57 s.

**Cause.** Its watcher's patience doubled at each suspicion, and never came down.

**Fix.** The patience starts afresh whenever the watcher's path to that member works.

**Tests.** `Attendance.ACrashShowsNoLaterForOutagesThatItsMemberCameBackFrom`.

**Cost.** A path that fails again and again for over 10 s raises a suspicion each time.

**Found by** a tester of the core, with real processes.
