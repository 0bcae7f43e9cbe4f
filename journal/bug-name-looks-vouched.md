# A name could look vouched for in `tidemesh chair`

**How it showed.** A stranger whose name ended in spaces and `vouched` was printed just like the member who was vouched for.

**Cause.** The notes came after the name.

**Fix.** They come before it, and a dash stands for none.

**Tests.** `ChairingTest.NoNameLooksLikeAVouchedOne`.

**Cost.** The columns of the text changed places. `--json` is as it was.

**Found by** a tester of the operator's tools, with real processes.
