# The judge excused more than was agreed

**How it showed.** By reading docs/promises.md beside the agreed promises. There were three things.
- A `bulk` counted in a pair's floor, and took a line's upload away, whichever way it ran. So a download excused a source, and an upload a viewer.
- Each size of a camera was a pair of its own. So 1.15 s around each change of size was not scored, short pairs fell under 300 frames, and a thumbnail was always at full rate.
- What guests watch counted against the upload that members need, so guests could make members ineligible.

**Cause.** Each reading came with its feature, and was the easiest to build.

**Fix.** A transfer counts only in its own direction. A camera and a viewer are one pair: after a change, the old size is scored until the new one plays, for 1 s at most.
Promise 3 covers both sizes together, and still each by itself. Guests' watching counts only for guests' pairs.

**Tests.** `judge.TwoSizes.*`, and `judge.APair.ATransferThatRunsTheOtherWay…`, `OnlyAnUpload…` and `WhatGuestsWatch…`.

**Cost.** `lines/download-first` now [breaks promise 3](bug-behind-eased-tests.md). Figures of calls with thumbnails or transfers cannot be compared with earlier ones.

**Found by** the review of b8965d0, in its part on the tests and the journal.
