# `chat` exited 0 with a part, while the rest trickled in from thin lines

**How it showed.** Real nodes with 1 Mbit/s held 120 messages. After a cut, a restart, or simply as latecomers, the others printed a part of them for 30 to 50 s, and exited 0.

**Cause.** A node knew of a remainder only while its own comparisons brought [more than a trickle](bug-completeness.md). But a thin holder sends little to each, and what one member fetches reaches the rest as a push.
Once it had called its chat complete, it no longer looked at how much the others said they had.

**Fix.** An old entry by somebody who is present or a regular, fetched or pushed, is evidence that there may be more. The section is then incomplete for 2 s.
It stays so for up to 30 s after the last one, while a member's summary counts more entries, or shows a hash that news does not explain. A claim alone still takes nothing away. Nodes send what they did.

**Test.** `ThinHolders.*`.

**Cost.** `chat` and `attendance` wait 2 s after an entry that came over 3 s late. After a heal they also wait, for up to 30 s, for members who still lack some of what this node has.
A changed node that backdates a message under its own key every 2 s keeps the chat incomplete everywhere, and with one every 30 s at its neighbours, for its first 1,024 messages or until it is removed. `chat` still prints what there is.

**Later.** A tester of the fix showed the same where the writers had left and no chair had noted them. Their entries now count too if a sighting lists them, up to 8,192 in each section and run for all such keys together. `ThinHolders.NorIfWritersWhomNoChairHasNotedLeftDuringACut`.

**Later still.** Those sightings can be on their way themselves. Eight newcomers agreed on the visits before the holder's count was above theirs. Its visits then waited 30 s behind its chat, and no message counted as evidence. The same held for 2 s after a heal.
Now an old entry by anybody counts while a member has yet to show the same visits: for 30 s after it was listed, or 5 minutes if it has a link, and for 8,192 entries in each section and run. While old messages come and such a member counts more visits, the attendance is incomplete too. Nodes send what they did.
Tests: `ThinHolders.NorIfTheWritersHaveLeftAndNoChairHasNotedThem`, `.NorIfTheWritersCameAndLeftBeyondTheCut`, `.NorIsTheAttendanceCalledWholeWhileItWaitsBehindTheChat`, and for the bound `Completeness.NorDoesOneWhoAlsoClaimsVisitsThatNeverCome`.
The cost: a backdated flood by made-up keys keeps the chat incomplete while it falls within those times, so where people keep joining, until those 8,192 are used up.
A crowd can still take its visits for whole in the 3 s before the first old message comes. `attendance` then waits only because it lacks the holder's own visit. A node with no link to the holder counts unseen writers for 30 s only.

**Limits.** After a heal a node learns of the remainder from the first entry, so until then it calls its chat complete. The same holds if nothing comes for 30 s.

**Tried, and failed.** Counts alone: where as much was said on both sides of a cut, the node that is furthest on has the highest count.
To count every author at all times: a flood by made-up keys then keeps the chat incomplete. To go by linked members alone: after a heal, pushes come before the links do.

**Found by** a tester of the meeting's core, with real nodes.
