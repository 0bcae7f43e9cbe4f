# A latecomer was told that it had missed speech from before it came

**How it showed.** A member spoke, a latecomer joined, and the member slept for 40 s. The latecomer then reported all 750 frames as missed, and `record` warned.

**Cause.** What was known of a speaker was forgotten when it was given up. The same run then came back as a newcomer, and was counted from its first frame.

**Fix.** Up to 16,384 runs that have gone are remembered, guests' too.

**Limit.** A member who is already given up when the latecomer joins cannot be told from one who spoke beyond a cut. Its speech is reported as missed.

**Test.** `LostTouch.ALatecomerHasMissedNothingOfOneWhoSpokeBeforeItCameAndThenSlept`.

**Found by** a tester of the media path.
