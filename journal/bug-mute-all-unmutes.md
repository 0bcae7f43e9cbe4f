# A chair who had been muted by name was heard again after `mute --all`

**How it showed.** A chair muted a deputy, and then muted everybody. The deputy was no longer muted, and another member played 100 of its 100 frames of speech.

**Cause.** The later order, about everybody, hid the one about that member, and then spared it as a chair.

**Fix.** An order to mute everybody passes a chair by, so its own order stands. If `unmute --all` had overruled that order, `mute --all` takes it back by name.

**Tests.** `Muting.*`.

**Cost.** It left [one case](bug-new-chair-stays-muted.md), since mended.

**Found by** a tester of the core, with real processes.
