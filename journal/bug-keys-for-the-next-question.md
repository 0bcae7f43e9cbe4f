# A caller's keys for one question were counted on the next

**Found by** a tester of the clients, on real processes, 3 times of 3.

**How it showed.** The bridge was paused for 3 s. A caller pressed `*7 2`, and the chair closed that vote and asked another question. The caller had a ballot on the second.

**Cause.** On waking, the bridge read its node's news before the keys that had waited in its socket.

**Fix.** `*7` chooses a question only if that was the open one at every moment at which the key may have been pressed: since the stall began, or else in the last 2 s, which covers stalls too short to be noticed. Otherwise the caller is told that the question has changed, and presses again.

**Test.** `Calls.DoNotVoteOnAQuestionThatWasAskedWhileTheirKeysWaited`.

**Cost.** A caller who votes within 2 s of the last question's close must do so twice.
