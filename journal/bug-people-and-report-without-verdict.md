# The list of people and the report passed a part for the whole

**Found by** a review of which answers have a verdict.

**How it showed.** During a cut `chair show` listed its own side with exit 0. The report of a call of which half went on beyond a cut gave its figures with no reservation, and one whose speaker stayed beyond it simply ended there. If the latest call's file was damaged, `chair report` wrote the call before, and exited 0.

**Cause.** Neither went by `Meeting::verdict`. The report knew only of a cut from everybody.

**Fix.** `Matter::people` is one more thing to ask that function. It is whole if the head count is sure and no run of this call is out of touch. A chair's node asks it every second, and the report keeps who was silent and when. A silence counts if it lasted 8 s and began during the call. The file says at its top that it is not whole, and the command exits 3, or 1 if a file that it needed cannot be read.

**Tests.** `TheRecord.OfPeople*`, `OutageReports.AreNotWhole*`, `.NorIf*` and `.AreWhole*`, and `SavedCalls.*`.

**What failed.** Going by suspicion alone missed the first 11 s of a cut among six nodes, and one of three nodes altogether. A lost link now counts too.

A tester of the fix then found false alarms: somebody who had pressed *Leave* and shut the lid, the last leaver of an earlier sitting, and a node of which only the link to the chair was lost. Now a run counts only while somebody was in at it, and the report leaves out one that had gone before the call, or whose figures still come through others. The time in which the chair's own node was dead was [mended later](bug-report-without-the-chair.md).

**Cost and limits.** After a crash `chair show` exits 3 for the rest of that call, as `chat` does, and it waits 2 s while a silence is new. It sends no wave, since programs poll it. So in the fraction of a second before a cut shows on a link, it can lack somebody who has just come beyond it. A node that is kept out exits 0: its answer is that it is kept out.

## Two that were left, and mended later

**One who starts alone** sees the same whether nobody is meeting or all are beyond a cut. `chair show` exited 0 there. It now exits 3 while the node has no link and is not up to date, as `chat` does. The last to stay and a founder whom nobody has joined still get 0.
`TheListOfPeople.IsNotWholeAtOneWhoStartsBeyondACut` failed without that. `TheRecord.OfPeopleIsWholeAtOnce*` had demanded exit 0 of one who starts alone, and now demands 3.

**`file get NAME`** exited 0 if nodes were only silent, though one of them may hold a later file of that name. It now saves the file and exits 3. Since that once [read as a lost file](whole-by-evidence.md), the line says that the file is saved, and gives its id, by which `get` exits 0. `TheRecord.GivesAFileByName*`
