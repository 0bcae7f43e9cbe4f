# Honest carriers were shunned for what a source had signed twice

**How it showed.** In tests of one receiver: an upstream that had sent half of one frame was shunned when the standby brought another with the same number, and so was a standby that held the run under another key.
In a simulated meeting of 16, gateways were shunned when a guest's run changed hands seven times a second. A source that only gave two frames one number got nobody shunned there, at 2 to 10% loss.

**Cause.** Whoever had sent a symbol that was not of the frame that passed was taken for a forger. But a source can sign two frames, and the last holder of a run has frames on their way.
A gateway also dropped claims that it had passed on, as refuted or for want of room, without turning wary.

**Fix.** An upstream is struck only if it sent a whole false frame, or sent both the false symbol and all of the true frame. So is anybody who was not asked for that stream at all.
Anything else is a dispute: after four, that peer is given up for that one stream for a minute, which harms only a source that cheats. Claims that a true frame refutes count as disputes,
and so does all that goes wrong in the first 2 s of a guest's stream. Dropping a claim makes a gateway wary.

**Tests.** `FalseBlame.*` and `Forgery.NobodyIsShunnedWhileARunGoesBackAndForthBetweenTwoKeys`.

**Cost.** An upstream that spoils only part of each frame, and never sends the true one, is left stream by stream and not shunned. No format changed.

**Left.** Two viewers can be made to play different frames under one number. Each is what its source signed, and no viewer can ask the others within a deadline. Relays that carry them can be barred, as before.

**Found by** a reviewer who attacked the fixes of [backdated frames](bug-backdated.md), [the mimic](bug-mimic.md) and [two keys for one run](bug-two-keys-for-one-run.md).
