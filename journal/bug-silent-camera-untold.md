# `record` said nothing of a camera that was on but sent no frames

**How it showed.** An H.264 feed with a key frame every 250 frames went over its `--kbps`, or lost one RTP packet on its way to `publish`. The file stood still for 6 s at a time, and `record` gave no warning.

**Cause.** After a break, `publish` sends nothing until the next key frame. The fix for [frozen-camera-untold](bug-frozen-camera-untold.md) counted only frames that arrive and cannot be decoded. Here none arrives, none is missed, and the stream counts as playing.

**Fix.** `src/recorder/gaps.cpp` counts the node's statuses, which come once a second, since each shown camera's last frame. At 4 the command says whose it is, and at 11 if there has been no frame yet. Screens do not count, nor does time for which the node is cut off or cannot fetch the stream: those have their own warnings.

**Tests.** `SilentCamera.*`.

**Cost.** The recorder cannot tell why nothing comes. So the warning also comes, once, for a feed that has ended while `publish` runs on, for one of a picture every 4 s or fewer, and for a camera that pauses for want of room. In each case the tile does stand still. Gaps of under 3 s at the source are not added up: only `publish` tells of those.

**Found by** a tester of the newest fixes.
