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

## The commands that read the folder

**Found by** a tester of this fix. `chat --saved` and `transcript` need no node, and so never asked the gate. And `chair show` printed only an error, since it first asks for a verdict on the list of people, which the gate refuses.

**Fix.** `user_is_out_since` is the one rule, for the gate and for those who read the folder. The two commands stop at the earlier of the user's leaving and the closing, and exit 1 if there is more. A stop used to end the absence, which would have opened the folder again, so an absence on which the door has closed now outlasts it. `chair show` shows the user's standing with no verdict.

**Not taken.** To refuse all of it. A door often stays locked for good, and the user would lose what they had a right to.

**Tests.** `TheUserOfABridge.*`, on real nodes.

**Limit.** The cut goes by the authors' dates. One whose clock is slow by more than the time since the user left can have a line fall before it.

## A stop and a start

**Found by** a tester of that fix, 3 times of 3. After `leave` and `join`, the locked-out user got the chat, votes and files from after the lock.

**Cause.** After its goodbye the node itself is kept out. The gate asked about the user only while the node was admitted, and a node that is kept out shows what it has.

**Fix.** The user's absence counts whatever the node's own standing. The test is `TheUserOfABridge.GetsNoMoreByStarting...`.

**Cost.** The running node shows that user nothing until they are let in, also if it has been removed. `chat --saved` and `transcript` still give what came before they left.
