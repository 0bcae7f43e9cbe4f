# `leave` succeeded with the only copy

**Found by** a tester of the meeting's record, on real processes. The third case was found by reading.

**How it showed.** `tidemesh leave` exited 0 and said nothing,

- though nobody else had the file that the node had just put in the chat;
- 28 s into a cut, with a message and a ballot. After 3 s it rightly failed;
- at a node that had been shut out before anybody had its message.

**Cause.** Files were only logged. An empty list of members was taken to mean that all had left, but those who are given up leave it too. And a node that is out was not asked at all.

**Fix.** `Node::check_handed_over` is the one verdict, for orders, history and files. The directory remembers who went with no goodbye, until they are back or their goodbye is heard, and such a member may be staying. An order that is given then is not called held either.

**Cost.** After anybody has crashed, the last to leave that call gets exit 1, and is told to keep its folder. It cannot tell a crash from a cut.

**Tests.** `ALeaver.*`, `Files.LeavingWithTheOnlyCopyFailsWhileAnybodyStays`, and for the ordinary case `Files.TheLastToLeaveASmallMeetingDoesNotFailForThem`.
