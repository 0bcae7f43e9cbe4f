# A node that woke listed for minutes those who had left meanwhile, and its lock let them in

**How it showed.** One node of twelve was paused for 40 s, and five others said goodbye. It still listed four or five of them 150 s after it woke. A chair who locked the door on waking, and then left, had such a leaver on its roll.

**Cause.** The fix of [sleeper-spreads-ghosts](bug-sleeper-spreads-ghosts.md). A node used to learn who had gone by telling its old rumours and being corrected. It now told nobody of a stale entry, so its digest matched and no correction came. Only those that it happened to watch on the ring were ever missed.

**Fix.** With each comparison it asks after its stale entries, by a suspicion of version 0. Whoever knows the run corrects that, unless its own entry is stale too. Whoever does not know it fetches nothing, so no ghost spreads. Those of whom nobody has spoken 10 s after a digest first matched are suspected, and go as any suspect does. No format changes, and nothing changes for a node that has not slept for over 30 s.

**Tests.** The four of `AChairWhoWakes`: a goodbye, a lock, a crash, and leavers whom the others have forgotten.

**Cost.** A node that wakes sends 5 bytes for each stale entry with each comparison, and gets a rumour back: some 3 kB and 5 kB among 600, for each partner that it links to before the first answer. Those who crashed are listed for 15 s more, and those whom all have forgotten for some 25 s; a source for a minute longer.

**Found by** a tester of that fix.
