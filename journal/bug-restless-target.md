# A camera's rate does not come to rest

**This is open, and no mend has been tried yet.**

**How it shows.** Promise 4 says that rates are steady from 10 s after a change. A target follows a limit that slides or wanders for as long as it moves, and takes room that has crept up in one step after 20 s.
It also takes two seconds to undo a cut, and a camera with one and a half times the upload that it needs starts at 238 kbit/s, not 400.

**Cause.** The [present rule](target.md) always listens to its limit (src/control/target.cpp). The tests that asked for more were eased when it came in.

**Tests.** Four of them are back as they were: `known.sliding-limit`, `known.wandering-limit`, `known.slow-undoing` and `known.low-start`.
