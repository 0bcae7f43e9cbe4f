# `record` said nothing of a camera that waited for a key frame

**How it showed.** With dropouts of 0.4 s on the recorder's line, a feed stood still for 16 of 21 s. And an H.264 feed with intra refresh, which has one key frame only, was a blank tile throughout. Both reports were clean, and `publish` said nothing either.

**Cause.** The recorder dropped what it could not decode, and only asked for a key frame, which a feed cannot give. The stream counted as playing. `publish` spoke of key frames only while it was leaving frames out.

**Fix.** `src/recorder/painter.cpp` adds up the time for which a camera that is shown waits for a key frame, less a tenth of the time that it plays. At 3 s the command says whose it is. `publish` says once that a feed has had no key frame for 4 s.

**Tests.** `FrozenCamera.*`, `Publisher.SaysOnceThatAFeedHasTooFewKeyFrames`.

**Cost.** Two losses close together can bring the warning for a feed. A single freeze of under 3 s does not. A feed with intra refresh is still not shown to a latecomer: it is only told what to change.

**Found by** a tester of the clients.
