# With a long deadline, a change of tile size stopped the picture

**How it showed.** With a deadline of 1.5 s, a viewer enlarged a tile just after another had. The small picture ended after 3 s, and no key frame came.

**Cause.** The source ignored requests for two deadlines after each key frame, and the viewer gave up after a fixed 3 s.

**Fix.** The source reckons with a crossing of 300 ms at most, so it never ignores a whole plea. The viewer waits for 2 s and four deadlines, if that is over 3 s.

**Cost.** On a path of over 300 ms, a late request can make a second key frame.

**Test.** `KeyFrames.ALongDeadlineKeepsNoViewerWaitingWhoAsksJustAfterAnother`.

**Found by** a tester of the media path.
