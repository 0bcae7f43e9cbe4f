# A restart of a full bridge's node gave callers' seats to those who were holding

**Found by** a tester of the connectors, 2 times of 2. Four of 64 callers who were in heard that there was no room, and four who had been holding were in.

**Cause.** The bridge brought its calls to the new node in the order in which they had rung, and the node seated the first 64.

**Fix.** While anybody who was in has yet to get the node's answer, the bridge brings nobody else.

**Test.** `Calls.WhoWereInAreBroughtBackBefore...`, and the tester's script on real nodes.

**Cost.** After a restart, a new caller waits for those answers, which take about a second.
