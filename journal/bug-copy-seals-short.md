# A copied folder ended a run too early, or never

**Found by** a review, and by a tester of the operator's tools.

**How it showed.** A folder was copied while its node ran, and put back after a crash. Exit 3 turned into exit 0, without what that run had taken since the copy. For a relay that held at any age of the copy. And after a chair had restored last night's backup, `vote` and `transcript` named her as silent on every later day.

**Cause.** The next run in a folder seals one that crashed, and a copy was noticed only by the date of an open visit's last note. The votes and the transcript awaited any run of their latest call.

**Fix.** Each run notes [which folder it ran in](bug-missed-call.md), and is sealed only from that one. A run of an earlier call is no longer awaited once its node has been back without it. It is still named in the note.

**Tests.** `ACopiedFolder.*`.

**Cost.** A crashed laptop's folder that is moved to another exits 3 for the rest of that call, though it may lack nothing. The verdict says why.

**Left.** A snapshot of a whole disk keeps its files' times, so only the old check notices it. To let the restored node write its run off at once was not built: what the run took beyond a cut would then be lacking with exit 0.
