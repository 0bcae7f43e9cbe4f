# A damaged `meeting` file stopped `join`, and a destroyed log was never mentioned

**How it showed.** With one byte of `meeting` changed, `join` exited 1, though `meeting-ID.link` was whole. A log that was all noise gave no warning, and `chat --saved` printed nothing.

**Cause.** Nothing fell back on the copy, and nothing counted the bytes that were skipped.

**Fix.** `join` takes the link that was written last. The node and `chat --saved` say how many bytes of the log are damaged. At first a short stretch at its end was not counted, which a tester of this fix found.

**Tests.** `DamagedFiles.AreToldOfAndDoNotKeepAMemberOut`.

**Cost.** The log is read twice at a start. The warning comes at each start until the log is begun afresh.

**Found by** a tester of the operator's tools, with real processes.
