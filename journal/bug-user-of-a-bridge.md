# The user of a bridge's node read the record through a lock, and came back in by a crash

**Found by** a review of [an earlier fix](bug-lock-puts-out-callers.md), by reading. Each part was then shown in virtual time.

**How it showed.** A node has telephone callers. Its user presses *Leave*, and a chair closes the door.

| | cause | fix | test |
| --- | --- | --- | --- |
| That user still got the chat, files, votes, attendance and list of people, from the page and the commands. | Those went by the node's key, which stays in for the callers. Only media asked about the user. | They all ask the gate's `watch`. | `ABridge.GivesAUserWhoIsLockedOut*` |
| At a waiting room they were told that it was locked, and no chair saw them. | The waiting list had only keys that are out. | The node raises the signal `knocking` while they ask to join. `admit --all` lets them in too. | `ANodeWithCallers.ShowsItsUser*` |
| After a crash of the node they were in the call. | Their goodbye was only in memory, since to sign it would have put the callers out. | The node signs an *absence*, which only it goes by. That is on its disk and on the others', so a lost folder changes nothing. | `AnAbsentUser.*` |

**Cost.** A new kind of signal and a new kind of entry, and so wire version 5. To remove that user from the waiting room removes the node, and its callers have no other host.

**Limit.** The node has the media keys and saves the record, as any relay does. Its owner can read its folder, or change the program. A chair who distrusts that person must remove the node.
A tester of this fix showed that `chat --saved` and `transcript` do read that folder: `known.user-of-a-bridge`. They could refuse while the absence in it lacks a closing. That was not tried, for lack of time.
