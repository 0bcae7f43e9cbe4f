# `leave` succeeded with the only copy

**Found by** a tester of the meeting's record, on real processes. The third case was found by reading.

**How it showed.** `tidemesh leave` exited 0 and said nothing,

- though nobody else had the file that the node had just put in the chat;
- 28 s into a cut, with a message and a ballot. After 3 s it rightly failed;
- at a node that had been shut out before anybody had its message.

**Cause.** Files were only logged. An empty list of members was taken to mean that all had left, but those who are given up leave it too. And a node that is out was not asked at all.

**Fix.** `Node::check_handed_over` is the one verdict, for orders, history and files. The directory remembers who went with no goodbye, until they are back or their goodbye is heard, and such a member may be staying. An order that is given then is not called held either.

**What failed.** A tester of this fix restarted the node in the same cut. That forgot who had been given up, and `leave` succeeded. Now a run that has met nobody fails if the history has runs of others that have not ended. The same tester found that one who was removed still left with the only copy of a file.

**Cost.** One who left a call early, and later starts and leaves with nobody in reach, gets exit 1. After anybody has crashed, the last to leave that call gets exit 1, and is told to keep its folder. It cannot tell a crash from a cut.

**Tests.** `ALeaver.*`, `Files.LeavingWithTheOnlyCopyFailsWhileAnybodyStays`, and for the ordinary case `Files.TheLastToLeaveASmallMeetingDoesNotFailForThem`.
