# A transcript had no mark for the time in which its engine was dead

**Found by** an earlier round of testing, which listed it as a known issue and did not record whose find it was.

**Cause.** Only the engine's own process wrote marks.

**Fix.** It tells its node that it transcribes, and when it has finished. If its connection ends otherwise, the node writes the mark, and gives that a length when an engine is back. For a node that dies with it, the engine renews a file beside the socket each second, and the next one reports that file's age.

**Tests.** `AnEngine.*`.

**Cost.** One more action. The mark is written even if nobody spoke. Its length leaves out what the engine had heard and not yet written down.
