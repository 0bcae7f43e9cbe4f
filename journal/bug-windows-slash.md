# On Windows, a message that began with a slash was taken for a flag

**How it showed.** Under Wine, `tidemesh chat "/json"` printed the chat and exited 0, and sent nothing. `chat "/me waves"`, `chair title /ops` and `file send` of a path that begins so failed, with words that did not name the cause.

**Cause.** On Windows alone, CLI11 reads `/name` as `--name` unless it is told not to.

**Fix.** It is told not to, so the command line reads the same on every system.

**Tests.** In `web/test/ports.ts`, which `./dev ports windows` runs: *a message that begins with a slash is no flag*, and the sending of a file by a path that begins with one. The second was seen to fail without the fix, and the first's command was tried by hand.

**Cost.** Flags can no longer be written with a slash. No document or help text gave that form.

**Found by** a tester of the operator's tools, while writing the test of [paths beyond ASCII](bug-windows-paths.md).
