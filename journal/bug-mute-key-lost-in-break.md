# A caller's *6 was dropped while the node restarted

**How it showed.** The caller pressed `*6` during a restart, and was on the air a moment later. `*9` and a vote's digit were dropped without a word too.

**Cause.** Keys were taken only from a caller who was in.

**Fix.** `*6` works at any time after the PIN. The other keys are answered with a refusal. Whoever comes back is told how their microphone stands.

**Tests.** `ACaller.CanMuteDuringABreak...`. `ACaller.KeepsAHandUp...` now expects that word on the microphone too.

**Cost.** One more sentence after a break.

**Found by** a tester of the connectors.
