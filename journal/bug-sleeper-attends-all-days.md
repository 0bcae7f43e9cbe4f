# A laptop that slept between calls was shown as present on the days that it missed

**How it showed.** A laptop's lid was shut in the first day's call, and opened in the third day's. Its right time of leaving was erased on every disk, and one row spanned the three days.

**Cause.** A visit was one for each run. A member who found a departure about its run wrote the same visit again, however old that departure was.

**Fix.** `Stay` ends a node's own visit once it has slept for over 5 minutes, or has been alone for that long while a witness gave it up. The node writes a departure about itself, which counts only
if nobody else saw it go. That is no goodbye, so it keeps its place on a roll. When it is back, it copies the old visit and its end to a made-up run, and begins a new one. A witness's word that comes later
corrects the copy. Where only the date shows a sleep, it counts if the links fail too, so a clock that is set in a call ends nothing. A witness leaves alone a visit that ended over 5 minutes ago.

**Tests.** `AnAbsence.*`.

**Cost.** Three or four more entries for each such absence. No format changed.

**What failed.** At first the new visit waited until the node had all the visits. A node that has only just woken believes that it has.

**Limits.** A node whose clock is set forward by over 5 minutes while it has no link gets two rows. A node that is awake and has company keeps one row, however long a cut parts it from the rest.

**Found by** a tester of the operator's tools.
