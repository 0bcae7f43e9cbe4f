# Behind NATs with a long memory, a false verdict of open lasts

**How it shows.** Sixty members restart together without their state folders, and 49 pass for open. If the NATs remember for 2 minutes, 33 still do after 5 minutes, and 4 after 12.
If they remember for 5 minutes, all 49 still do after 12.

**Cause.** `OpenCheck` takes a witness for shut out after 35 s of quiet, so one whose hole is still open upholds the verdict. What keeps the holes open for so long was not traced.

**Test.** `known.open-behind-long-memory`.

**Not mended.** Choosing the witnesses that have been quiet longest may help. That was not tried.
