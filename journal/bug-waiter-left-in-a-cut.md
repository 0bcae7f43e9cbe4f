# Somebody who left during a cut stayed listed after it had healed

**How it showed.** A chair was cut off for 12 s, and somebody who waited said goodbye meanwhile. After the heal `tidemesh chair` listed them for 14 s more. In virtual time a member who left was listed in the same way, if the chair had come to suspect it.

**Cause.** Digests cover only the living. The chair suspected the leaver and the others knew that it had left, so both left it out, and the digests matched. Only the suspect's timer ended it: 15 s, or 75 s for a source.

**Fix.** `src/mesh/gossip.cpp`. For 5 s after a node was alone, or a suspect has refuted, or a lost link is made again, it asks after its suspects at each comparison, as it does after those that are stale. Whoever holds a goodbye answers with that. A node that was alone and has suspects does not take its list for whole in the first 0.6 s.

**Tests.** `Waiter.*`, `Leaver.*`.

**Cost.** Up to 32 rumours of 5 bytes with each comparison in those 5 s, and their answers, in messages that older programs know. If far more than 32 have gone, some still wait for the timer.

**Not taken.** Hiding suspects from the waiting room. When a cut heals the suspicion spreads, and somebody who still waits would be missing for seconds.

**Found by** a tester of the fix for catching up.
