# A node that was slow to start answered from its old disk

**How it showed.** With syncs of 0.6 s, `tidemesh chat` printed an empty chat with exit 0, and `door locked` shut out members who were in.

**Cause.** The 2 s in which a node looks for the others began when it was made, and had passed before it sent anything.

**Fix.** Until it has met somebody, a node that did not run for half a second of its search begins that search again. So does one that was paused while it was alone.

**Tests.** `Completeness.ANodeThatWasSlowToStartHasYetToLookForTheOthers`.

**Cost.** A lone node that was paused for over 1.5 s is catching up for 2 s.

**Found by** a tester of the operator's tools, with real processes.
