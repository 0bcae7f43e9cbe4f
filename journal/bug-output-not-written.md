# A command whose output could not be written exited 0, or aborted

**How it showed.** On a full disk, `chair export-key >FILE` left an empty file and exited 0, and `forget-key` was then allowed. `attendance`, `invite`, `status` and `chair new-link` were as silent.
Longer output, as in `tidemesh chat | head -1`, died of SIGABRT.

**Cause.** Nothing flushed or checked standard output, and `fmt::print` throws when a write fails. The node counted the key as exported as soon as it had handed it to the command.

**Fix.** Every command, and the recorder, runs inside `with_checked_output`, and exits 1 with one line. `export-key` also waits until its file is on the disk, and only then tells the node that the key is kept.
A standard stream that is closed at the start is no longer taken over by the next socket.

**Tests.** `Output.*` in tests/daemon/output_test.cpp.

**Cost.** `tidemesh chat | head -1` prints a line of complaint. `export_key` has a new, optional key, `kept`.

**Tried against the fix.** The commands were run again into a full disk and a closed pipe. Nothing broke.

**Found by** the review of b8965d0, in its parts on the record and on the clients.
