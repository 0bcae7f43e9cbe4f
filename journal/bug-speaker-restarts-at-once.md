# A speaker's node crashed and was back at once, and `record` exited 0

**Found by** a tester of the connectors.

**How it showed.** `kill -9` and a start with no wait left holes of 0.55 to 1 s, with no warning, 4 times of 4. With a wait of 0.3 s the recorder warned.

**Cause.** The new run replaced the old before the link had lapsed, and numbers its frames afresh.

**Fix.** A run that gives way to the next with its microphone on and no goodbye counts in `links_lost`, at every node. So `record` exits 3.

**Test.** `LostTouch.SoDoesASpeakerWhoCrashesAndIsBackAtOnce`, which also shows that a goodbye or a listener's restart does not count.

**Cost.** A node that hears of the new run before the old one's goodbye warns needlessly.
