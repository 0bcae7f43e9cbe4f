# The attendance said that people left when two others were cut off

**How it showed.** A pair lost its line until the call was over. The others went on and wrote messages. Then they slept, or crashed, or left one behind who stayed on alone. After the cut had healed,
every node showed them as leaving when it began. And somebody who left within a second of the end of a long cut got one row that covered it.

**Cause.** The pair had company, so it wrote departures for all the rest. Only a denial by a visit that still went on undid those. A node that had slept, or long been alone, let any witness date its leaving,
however long it had had company after that date.

**Fix.** A node that has given somebody up notes when it last had company. If its visit ends in a sleep or a long time alone, it writes that visit again with the stamp of that moment. That voids the departures
from before, heard of or not, and a later witness still counts. A goodbye without a link no longer defers to a witness from before the node last gave somebody up in company. One who is shut out does neither.
A crashed node can say nothing, so the readers go by its messages: one that follows the last departure takes the time off that row, if others missed the witness too. A goodbye just after a long cut answers the witnesses first, or defers to them.

**Tests.** `ALongCut.*`. `AMessage.*` and the two on those who speak alone or removed guard against the fix going too far, and passed before it too.

**Cost.** One more entry for such an absence. No format changed. Where `attendance` needs the disk, it reads it twice. A member who crashes, restarts and writes before its node has caught up
can lose the time of that crash, if its witness has been missed too.

**What failed.** Correcting the visit only as the next one begins: a laptop that wakes alone and is stopped begins none. Taking any later message as proof: it may be from a run that has no visit yet, or from somebody who is alone.

**Still open.** Those who crash unseen and wrote nothing after the cut began: `known.silent-crash-in-a-cut`. The same holds at a node that does not have the message, yet or any more.
Writing every visit again a minute after anybody is given up would mend it, but a crash looks like a cut, so each would cost 600 entries in a full call.
Voiding all the word of a witness who was missed itself would take the true time from those whose witness crashes just after them.

**What failed.** A tester of the fix found two wrong times that it had caused. A witness who was missed at any later time counted as having been beyond the cut, which erased a true time of leaving; it must now have been missed within two minutes. And a fast clock stamped the denial so late that it voided a true witness; it now goes by the common date. `ALongCut.OfAWitnessLongAfterwardsErasesNoTimeThatItHadSeen` and `IsNotCoveredByAFastClockEither`.

**Found by** a tester of the core promises.
