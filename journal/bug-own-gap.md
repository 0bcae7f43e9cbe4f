# A client that watched its own node was not told of skipped frames

**How it showed.** A recorder on the source's node got frames 1 and 3, and no word of 2.

**Cause.** A frame that is refused, for its rate or under a mute, keeps its number. Other nodes report the gap, but the copy for the node's own clients did not.

**Fix.** A `missed` for the gap goes before the next frame, whatever the reason for it.

**Test.** `SessionTest.AClientThatWatchesItsOwnNodeIsToldOfTheFramesThatWereRefused`.

**Cost.** None.

**Attacked.** A mute had no test. It holds: `SessionTest.AClientThatWatchesItsOwnNodeHearsNothingUnderAMuteAndMissesNothingByIt`. Speech under a mute has [since](bug-recorder-in-a-short-cut.md) taken no numbers, so it leaves no gap.

**Found by** the review of b8965d0, in its part on the core.
