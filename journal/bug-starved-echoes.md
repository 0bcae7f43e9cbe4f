# Among hundreds, answers were not whole in time

**Found by** the timing of whole answers, in virtual time: among 600 nodes with no fault, 12 of 20 failed.

**Cause.** A trace among 300 showed that every node got each wave, and that a failed one lacked exactly one run. One node there is the gossip partner of 284. It asked them all in one turn, since the bound on a turn left out the letters' headers and was checked only between waves. That used up its pace for 1.5 s, and they were due again after 0.4 s. Its own echo waited behind that, until its parent gave it up. Each later wave met the same.

**Fix.** Echoes leave first. A turn is bounded, with its headers. A node asks again no sooner than a round of its branches takes, and passes a wave to over 40 only after 0.4 s, when most have had it from others.

That left a second cause, which showed at 600. A node with 285 links sheds some all the time, and often its parent's before it has echoed. It now gives its run to three more of those who pass it the wave.

**Tests.** Each of `ACrowdedNode.*` fails without one of the two mends. `DrawnAnswers.DISABLED_TakeSoLong` fails on any answer that is not whole. It takes minutes, so it is run by hand. [The times](whole-by-evidence.md#among-hundreds).

**What failed.** To echo runs as they come halved the usual time, and left the failures. Dropped links were first dismissed, since one of 970 in a trace had echoed anything. The one that mattered had not had the time to.
