# One failed write lost the organiser's key, the identity or the link for good

**How it showed.** A meeting founded on a disk that was full for a moment had no organiser after a clean stop. `import-key` and `forget-key` exited 0 on a full disk, and were undone by a restart.

**Cause.** `StateFolder` dropped the result of every small file's write, and nothing wrote it again. A folder for which there was no room was never made later, and the node then did not start for want of its socket.

**Fix.** A small file that could not be written is owed, and tried again every 2 s; so is the folder. While the identity, a key, a link or the log is unsaved, actions are refused with the reason, and leaving exits 1.
Found by reading, and not tested, since that takes a power cut: a new folder's name was never synced; nor was a log that a killed process had written, though the next run gave receipts for it. Both are now.

**Tests.** `SmallDisk.*` in tests/daemon/saving_test.cpp.

**Cost.** None in time. A node that stops while its disk is still full loses what was new, and says so.

**Tried against the fix.** A trace showed new folders synced in their parents. `host` on a full disk still founds a meeting, and warns: the key is retried, can be exported meanwhile, and a full disk must not stop a call.

**Found by** the review of b8965d0, in its part on the record.
