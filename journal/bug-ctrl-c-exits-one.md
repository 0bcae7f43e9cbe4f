# Ctrl-C exited 1 on a full disk

**How it showed.** The audit's `leave` failed once in five: usage.md promises exit 0 after Ctrl-C.

**Cause.** [The mend of failed writes](bug-write-not-retried.md) made every way of leaving fail if something was unsaved.

**Fix.** After a signal the node says what is lost, and exits 0. `tidemesh leave` still exits 1, since a script may take its exit 0 to mean that all is safe.

**Test.** `daemon.SmallDisk.CtrlCSaysWhatIsLostAndExitsZero`.

**Cost.** A service manager cannot tell from the exit code that something was unsaved. The log says so.

**Tried against the fix.** The audit's `leave` held 5 times of 5. The test passed 20 times of 20 on a busy machine, half of them under the sanitizers.

**Found by** [the check of the promises at 9466a86](promises-check.md).
