# `record` missed a shared cut, and warned of losses that were none

**How it showed.** The recorder's node and one other were cut off for 14 s. Somebody beyond the cut turned a microphone on and spoke, and the report was clean.
And since [it tells of gaps](bug-recording-gap-untold.md), it told of lost speech when a chair muted and unmuted a feed, and of a cut when all the others had left.

**Cause.** It knew a cut only by having no link, or by a stream that it had heard of. Frames that are refused under a mute keep their numbers. And a member with no link counts as not joined, whatever the reason.

**Fix.** The status has `out_of_touch`, the members who are suspected and not linked, and the recorder warns if there are any. It leaves out what is missed from a mute until that person's next speech. A node that has had links is cut off only if it still lists others.

**Tests.** `Gaps.*`, `ARecorderInASharedCut.*`.

**Cost.** One more key in the status. A member who crashes or sleeps brings the same warning, as nothing tells that from a cut. A packet that is really lost just after an unmute is not counted.

**Since then.** It did not tell of a shorter cut, and the mend for mutes hid a true warning. [Both have been mended](bug-recorder-in-a-short-cut.md), and that mend is gone.

**Found by** a tester of the fix, with real cuts.
