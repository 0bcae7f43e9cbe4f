# One unreadable sector in the log lost every record after it

**How it showed.** One block of the organiser's log gave an I/O error. At the next start the door was open and a removal was gone. Orders that were confirmed from then on were gone at each later start too. `chat --saved` printed nothing.

**Cause.** The log was read in one call, which stopped at the first error. The node went on appending behind that block.

**Fix.** After a failed read, each 4 KB block is read by itself, and only the bad ones count as damaged. `chat --saved` prints the rest, and then exits 1. What a flood pushed out of memory still comes back from the blocks that can be read.

**Test.** `DamagedFiles.ASectorThatCannotBeReadCostsOnlyWhatWasInIt`.

**Cost.** None on a sound disk. A node with a bad sector tries for 2 s at each start, as before.

**Not taken.** Beginning a fresh log. If the fault then passed, the orders in the old one would no longer be loaded.

**Found by** a tester of the operator's tools.
