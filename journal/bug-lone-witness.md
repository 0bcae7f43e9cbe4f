# A member who ran on alone passed for a witness of a vote

**Found by** a tester of [the fix for two who both missed a call](bug-both-missed-a-call.md), and left open then.

**How it showed.** All but one left while a vote was open. That one was cut off for a minute, in which two others came back, voted and left. The chair then came, got `vote` with exit 0, and closed at 1 to 0 what stood 1 to 2.

**Cause.** A vote counted as watched while anybody had a visit open. Only over 5 minutes alone end a visit, and a node that is alone cannot notice a cut.

**Fix.** It takes two to watch (`Continuity::may_have_voted_since`). A node goes by its own links. If it has been alone, asleep or off since the question, more must be here than have gone since the question. So a chair may ask before anybody has come, and restart in a small call.

**Tests.** `AMissedCall.NorByAMemberWhoHasRunOnAlone`, `.NorByAChairWhoHas` and `.NorByTwoWhoWereCutOff*` failed without the fix. Three more guard against false alarms. On real nodes: `./dev bugs lone-witness`.
`.IsNotFearedForAVoteThatSomebodyHasAlwaysWatched` demanded the bug: its one watcher was alone for 5 s, which is time enough to vote elsewhere. It now has two, and asks one of them.

**Cost.** If half have left an open vote, `vote` exits 3 at a node that then starts or has been alone. Its close names those who have left, and after a restart needs `--now`.

**What failed.** At first two overlapping visits counted as a watch, which spared a latecomer. A tester of the fix paused both nodes, and a short sleep does not show in a visit (`AMissedCall.NorByTwoWhoHaveSlept`). That version also counted yesterday's absent against a chair who restarted (`.NorByAChairWhoRestarts*`).

**A node in its lobby.** The same tester found, with no fault at all, that a node which was listed passed for having been in ever since its latest visit began, though that had ended on Monday and its user had yet to press *Join*. So two who had missed Tuesday got `chat` with exit 0. A visit now counts only until its end, or until the crash that its node tells of. `AMissedCall.NorByOneWhoIsStillInTheLobby` and `.NorByOneWhoPressedLeave*` failed without that.

**What cannot be mended.** The last to stay, while it is still alone, sees the same whether it is cut off or not. To doubt that would put the names of all who have left into the result of each vote that is closed after the call. The same holds for two who are cut off together. The voters beyond the cut are told that it was silent, and later that their ballots came too late. `known.last-to-stay-cut-off`
