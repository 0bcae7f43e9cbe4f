# Catching up used up frame numbers, so a stream did not count from 0

**How it showed.** The audit's `publish-answered` failed 20 times in 101,938. A new stream's first frame had a number of up to 119, and after a pause of 4.5 s one jumped by 139.

**Cause.** A node now [refuses frames while it catches up](bug-served-before-catching-up.md), and a refused frame keeps its number, so that later ones still name their references rightly.

**Fix.** Until a track's first frame has gone out, such a refusal takes no number. After that, frames wait for their answer while the node catches up, which usually takes one round trip. They are then judged by the orders that it has learnt.

**Test.** `daemon.CatchingUp.UsesUpNoFrameNumbersAtTheStartOrAfterAPause`.

**Cost.** An answer can take up to 2.5 s, and other answers can overtake it. If catching up takes longer, frames are refused and keep their numbers, as those under a mute do. A simulated node has no local API, and still refuses them at once.

**Not chosen.** Refusing later frames without a number would make the next ones name the wrong reference.

**Tried against the fix.** Both audits ran again, and `publish-answered` held in all 136,435 checks, on a host that was too busy for timing to count. Two things broke, and are mended.
A frame that came while its track was off went out if the track was on again when the wait ended. Now turning a track on or off ends the wait, and the frames are refused.
A frame from a clock that is ahead got its deadline from the end of the wait. Now it gets it from its arrival. The tests are `daemon.PausedSpeaker.*`.
By reading: a mute or a removal is applied to frames that wait, and the project's clients match answers by their type, so overtaking does no harm.
`tidemesh publish` waits for each answer, so its feed backs up during the wait and is handed in afterwards. A client that disconnects loses the frames that wait.

**Found by** [the check of the promises at 9466a86](promises-check.md).
