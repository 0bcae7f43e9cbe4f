# Small files piled up behind hurried writes, and a later order timed out

**How it showed.** A capped chair on a thin line, with syncs of 2 s, gave orders faster than its disk confirmed them for 40 s. The first order after that was in force, but `chair` said after 20 s that the disk did not answer.

**Cause.** A write that somebody waits for leaves out the chores: the name, the doors, the cap's debt and the like. Each change queued one more, and the first unhurried write then did them all, with two syncs each. The doors had always piled up. The debt, from the fix for [probes-over-the-cap](bug-probes-over-the-cap.md), made it much worse.

**Fix.** In `src/daemon/store/meeting_keeper.cpp` a chore takes the place of any that waits for the same file. That also bounds the queue on a disk that has hung, so the limit on its length is gone.

**Test.** `MeetingKeeper.AFileThatChangesOftenBehindHurriedWritesIsWrittenOnceAfterThem`. It changes the name, which takes the same path as the debt.

**Cost.** None. An order can still wait for one write of each small file: 16 s in the case above, as before there was a debt to write.

**Found by** a tester of the newest fixes.
