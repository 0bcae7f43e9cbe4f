# A user's own files in the state folder

A tester of the operator's tools found it, on real nodes.

**How it showed.** The first start moved `meeting.mp4` or `name.txt` from the state folder into `store`. A `meeting.html` that was saved there later stopped every start, with advice to move `store` out.

**Cause.** A file passed for an older version's by the part of its name before the first dot.

**Fix.** The whole name must be one that those versions wrote. It costs a running node nothing.

**Test.** `OldFolder.LeavesItsUsersOwnFilesAlone`, which fails without the fix.
