# After a cut, `mute --all` could unmute a chair, or bring back a mute that had been lifted

**How it showed.** Two chairs were on either side of a cut, with right clocks. One muted a third chair by name, and the other then muted everybody. After the heal that chair was heard. And if the other had said `unmute --all` first, the lifted mute came back.

**Cause.** `mute --all` replaces `unmute --all` in the log, and [makes up for that](bug-mute-all-unmutes.md) by unmuting by name the chairs whose mutes had been overruled. It did so with today's stamp, which beat a newer mute beyond the cut. And it did so only for the mutes that it knew then.

**Fix.** Such an order bears the stamp of the `unmute --all` that it stands for. The chair who gave that also signs one for a mute that reaches it later.

**Tests.** `MutingAcrossACut.*`.

**Cost.** None. A late mute stands if that chair is away or has once been dismissed, or if a stamp may not tell the time. That is the safe side, and a chair can unmute itself.

**Found by** a tester of the core, with real processes.
