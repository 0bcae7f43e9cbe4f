# A member who ran on alone passed for a witness of a vote

**Found by** a tester of [the fix for two who both missed a call](bug-both-missed-a-call.md), and left open then.

**How it showed.** All but one left while a vote was open. That one was cut off for a minute, in which two others came back, voted and left. The chair then came, got `vote` with exit 0, and closed at 1 to 0 what stood 1 to 2.

**Cause.** A vote counted as watched while anybody had a visit open. Only over 5 minutes alone end a visit, and a node that is alone cannot notice a cut.

**Fix.** It takes two to watch (`Continuity::may_have_voted_since`). A node goes by its own links for as long as it has had one, and before that by visits, of which two must overlap. After any time with fewer, more must be back than away, as after a break. That applies once somebody has gone who was in since the question, so a chair may ask before anybody has come.

**Tests.** `AMissedCall.NorByAMemberWhoHasRunOnAlone`, `.NorByAChairWhoHas` and `.NorByTwoWhoWereCutOff*` failed without the fix. Three more guard against false alarms. On real nodes: `./dev bugs lone-witness`.
`.IsNotFearedForAVoteThatSomebodyHasAlwaysWatched` demanded the bug: its one watcher was alone for 5 s, which is time enough to vote elsewhere. It now has two.

**Cost.** If most have left an open vote, and one of the last two restarts, `vote` exits 3 and the close names those who have left.

**What failed.** At first only each node's latest visit counted, so a chair's own restart hid the time in which it had been the second watcher. A node now keeps the last four.

**What cannot be mended.** The last to stay, while it is still alone, sees the same whether it is cut off or not. To doubt that would put the names of all who have left into the result of each vote that is closed after the call. The same holds for two who are cut off together. The voters beyond the cut are told that it was silent, and later that their ballots came too late. `known.last-to-stay-cut-off`
