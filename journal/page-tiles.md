# Forty tiles at thirty frames a second

**Decision:** each tile is a `<video>` that is fed decoded frames through a `MediaStreamTrackGenerator`, on a timer of its own.
Everything else, the WebSocket and the decoders' callbacks included, stays on the page's one thread.

## The problem
The first page painted each decoded frame on a canvas, once per display refresh (`web: benchmarks of delay, lip sync and a full grid`).
Five tiles looked perfect. With forty, `web/bench/tiles.ts` gave a median of 7.3 frames a second, and the slowest tile none.
A page that is busy painting also reads its socket late, so frames pass their `play_by`, and each lost base frame holds a tile.

## Options
Forty VP8 decoders on a recorded 640x360 loop, no network, tiles of 194x109, 5 s each. Headless Chromium 156 with no graphics card,
on a shared and busy 32-core host; one run each.

| how a frame reaches the screen | frames a second | page's thread, per frame | whole browser |
| --- | --- | --- | --- |
| not at all (decoding alone) | 29.9 | 0 | 1.07 cores |
| canvas at the video's size | 18.0 | 1.12 ms | 1.76 |
| canvas at the tile's size | 15.4 | 1.53 ms | 1.55 |
| `createImageBitmap`, resized, to a `bitmaprenderer` | 16.9 | 1.33 ms | 1.56 |
| **`<video>` fed by a track generator** | **28.8** | **0.01 ms** | **1.78** |

1,200 frames a second leave 0.83 ms for each. We had guessed that a small canvas would be cheap, and that `createImageBitmap` would work
elsewhere. Neither is so: the whole picture is converted to RGB first, on the calling thread. A video element leaves that to the
compositor. In the real grid the median went from 7.3 to 29.2, and the page's thread was busy for 4.4 s of 15, so no worker was needed.
The canvas stays for browsers without a generator; Firefox 153 shows the demo's five tiles with it.

We also suspected the rounded corners and labels over the videos. Taking them away moved the compositor from 0.52-0.56 of a core to
0.45-0.50 and the frame rate not at all, so they stay.

## Where it stands
`./dev bench page` joins the demo with forty speakers: 45 real nodes, 2% loss, 640x360 at 400 kbit/s, a 1440x810 window. Three runs of 25 s
on a quiet 32-core EPYC at `aa55538`, counting frames that the browser really put on the screen:

| | |
| --- | --- |
| frames a second, median tile | 28.9, 29.1, 29.0 |
| frames a second, slowest tile | 27.7, 27.6, 27.8 |
| the whole browser, with no graphics card | 2.85, 2.84, 3.00 cores |
| from *Join* to a picture: median tile, last tile | 0.40-0.47 s, 1.26-1.36 s |
| frames that the node missed, of 37,900 | 6, 2, 4 |

**The goal was 28 on every tile, and the slowest misses it by 0.2 to 0.4.** Waiting longer for late frames lifted the median to 29.7 and
left the slowest at 27.5-27.7, so it is not jitter. We suspect a beat: with only video moving, Chromium refreshes 30 times a second, and
a tile whose frames fall due at that instant loses some. The one trial of this ran on an overloaded host and showed nothing either way.

On a host with more work than cores it is much worse: slowest tiles of 4 to 26 frames a second, first pictures after up to 3.5 s, and
once a tile that got none in 20 s. Nodes and page both drop what they cannot play in time, and each lost base frame holds a tile.

## Key frames: whose limit?
A new viewer needs a key frame within 2 s, and one bad link must not force key frames on everybody. The first limiter tried to do both
at the source: a burst of three, then one every 4 s. By arithmetic that fails: once anybody has spent the burst, a newcomer waits up to
4 s, and among 599 viewers somebody always has. The limit is now split (`src/node/key_frames.h`). The source makes one a second at most,
for all viewers together. Each viewer's own node allows three pleas and then one every 6 s, so a bad link holds only its own picture.

## Never a guessed picture
A decoder that lacks a reference paints a wrong picture and reports nothing, so every frame names its reference, and the page decodes it
only if that was decoded. WebCodecs tells the sender each frame's layer but not its reference, which we infer from libvpx's pattern.
`web/test/picture.test.ts` checks the inference: it drops frames from a real call and compares the hash of every picture with the lossless
one. Claiming that every frame refers to the base layer, as a trial, made it fail. Hardware encoders may differ, so the page asks for software.

## Not solved here
A shared screen full of small text made key frames of 84 and 119 KB at 1280x720. They crossed the demo's 30 Mbit/s uplinks in time, but
need over 6 Mbit/s on one hop to make 150 ms. We know of no way in WebCodecs to bound the size of one VP8 frame. So [a screen is no longer video](screen.md).
