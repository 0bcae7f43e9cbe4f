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

**Who counts as here.** A later tester of the fix found that its count was lopsided both ways, on real nodes.

- First-timers were left out. In a first call one early leaver stood 1 against 1 with the chair, however many then came. `vote` exited 3 with no fault, and the result bore his name for good.
- A regular who came later counted as here, but the other regulars did not count as away. So the chair and one such closed at 1 to 0, with exit 0, what stood 1 to 4 after a cut of 10 s.

Each count now takes both its sides from the same people. Either most of those who were in with the question are here, or most of all members, with first-timers and the last call's absent. The first alone would doubt every call with an early leaver, and the second alone every small call.
`AnEarlyLeaver.RaisesNoDoubtInAFirstCall`, `.NorDoThree*` and `AMissedCall.NorByARegular*` failed before. Three more guard against false alarms.

It costs a false alarm where half of those who saw the question leave, and at most half of the members are here (`known.chair-left-alone`): the chair sees just what she saw in that cut. And first-timers can now make up the greater number against those who voted unseen.
After over 5 minutes with nobody in, first-timers still do not count, as `AMissedCall.IsNotMadeGoodByANewcomer` demands (`known.chair-long-alone`).
Two of a call of three who sleep still pass for most, though the third may have voted with the absent (`known.small-call-asleep`). To doubt that would refuse each restarted chair in a small call.

**A fast clock.** A script of that tester showed that a deputy whose clock was an hour fast could not close a vote that most had left, though he was never alone. His node had dated its first link by that clock, so after the question. It now dates it anew when the members' date takes over, unless a vote is open by then. `AnEarlyLeaver.NorAtOneWhoHasStayedAndHasAFastClock` failed before.

**What cannot be mended.** The last to stay, while it is still alone, sees the same whether it is cut off or not. To doubt that would put the names of all who have left into the result of each vote that is closed after the call. The same holds for two who are cut off together. The voters beyond the cut are told that it was silent, and later that their ballots came too late. `known.last-to-stay-cut-off`
