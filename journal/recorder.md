# The recorder

**Decision:** `tidemesh record` runs a program of its own, an ordinary client of the node. It decodes, mixes and draws with FFmpeg's libraries and Pango,
and writes H.264 and AAC to a fragmented MP4, half a second behind the present. Each half second is a fragment, and is synced to the disk.

## Why so
| choice | instead of | because |
| --- | --- | --- |
| a client | the page's `MediaRecorder` | A hidden tab fetches no video, and a machine with no screen can record. |
| its own program | linking it into `tidemesh` | Every node would load FFmpeg's libraries, and a fault in a decoder, which any member can feed, is kept away from the node's keys. |
| the libraries | a pipe to `ffmpeg` | Its filter graph is fixed at the start, while cameras come and go; and what it buffers, a crash loses. |
| fragmented MP4 | plain MP4, or WebM | A plain MP4 has its index at the end, and is useless after a crash. QuickTime does not open WebM. |

We have opened the files with FFmpeg and Chromium, and with no player of Windows or macOS.

## What a crash loses
The lag and one fragment. Five runs of `kill -9` on a real meeting (`web/bench/screen.ts`) lost 0.55, 0.66, 0.77, 0.84 and 0.96 s. The test works in
virtual time: it plays the unfinished file every 140 ms and requires all but 1.2 s, and all but 2 s with the last fragment torn. A disk that stalls adds its stall.

## What it costs
The demo's forty drawn cameras at 1920x1080 took 0.8 of a core and 2 Mbit/s of disk, and 373 of 374 pictures were made. Real faces will take more.

## What we had missed
A node does not play its own streams, so the first design would have recorded everybody but the chair who made the recording. A client that
watches its own node by id now gets what that node's other clients publish.

Encoding runs on a second thread, since the client library drops what it reads late. When that thread falls behind it leaves out pictures, never sound.
A limiter at 85% of full scale still clipped, at 112%, because AAC overshoots a sudden sound. It is now at 70%.

## What the command tells of
It is saved twice a second, so a crash or `kill -9` loses about the last second (and as much more as the deadline is over 150 ms),
and the file plays as it is. A slow disk costs nothing else: what it is not ready for waits in memory, up to 256 MB. A screen that stops coming for 3 s shrinks to a tile among the cameras.
A grid has at most 49 tiles, and speech that catches up in a burst after a stall is cut to stay in step; the command says who is affected. A camera or screen that the machine cannot decode in time stands still, and the rest goes on. The command then says whose it is. It also says so if six people sound at once among over 16 microphones, so that others may be held back; if its node hangs, is cut off or out of the meeting, or has lost touch with some members for 2 s or more, and whose speech or video fails to reach it, or whose camera has stood still for 3 s for want of a key frame, or is on but has sent no picture for 4 s (11 s for its first). An existing file is never replaced. If the computer sleeps for over a minute, that time is left out of the file, and the command says so. If the node stops, so does the recording; for a call that matters, let two people record.
