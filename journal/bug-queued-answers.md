# Answers that waited their turn filled a node's memory

**Found by** a tester of the guards, on real processes.

**How it showed.** While `spread` waited for a paused member, a client sent `votes` 40,000 times. The node aborted under a limit of 512 MB.

**Cause.** Actions are answered in order. Those behind one that waits were counted, but not weighed.

**Fix.** Their bytes count towards the 16 MB of unread answers at which a client is cut off. It costs nothing.

The same tester saw eight clients stop a node for 2.4 s, each by watching 4,096 cameras. Their lists were searched once for each camera, and are now sets.

**Test.** `Entrances.AnswersThatWaitTheirTurnCountAsUnread`.
