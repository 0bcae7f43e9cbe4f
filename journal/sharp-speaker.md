# A sharp speaker, and clips

**Decision:** whoever has the floor or the spotlight sends 720 lines, at the same 400 kbit/s. Chromium sends VP9. A shared clip is sent as video, under a mark in the screen's own format.

## The codec, at first
`web/bench/codecs.ts`, with Chromium's encoders as the page sets them, at 400 kbit/s. Luma PSNR against the 720-line source; one run each, on a busy host.
Both clips are made from Debian's `forensics-samples-files`: a webcam's face, enlarged, on a still room with faint noise; and a dog, filmed by hand.

| | face, dB | by hand, dB | cores to encode the face |
| --- | --- | --- | --- |
| VP8, 360 lines, as before | 38.6 | 42.5 | 0.07 |
| VP8, 540 | 39.1 | | 0.24 |
| **VP8, 720** | **41.2** | **42.5** | 0.48 to 0.58 |
| the same in two layers; and at a variable rate | 41.3; 41.5 | | 0.50 |
| the same with no layers | 42.3 | | 0.53 |
| the same at 800 kbit/s | 42.8 | | 0.55 |
| H.264, 720 | 40.8 | 40.3 | 0.14 |
| VP9, 720 | 42.2 | 43.0 | 0.24 |
| AV1, 720 | 43.2 | 44.0 | 0.22 |

`contentHint` and `latencyMode` changed nothing. An earlier trial on another face gave 41.2 dB at 360 lines, and at 720 gave 43.6 for VP8, 44.1 for VP9 and 45.2 for AV1.
**The goal of 44 dB was set on that face, and VP8 misses it by 0.4.** More lines gain 2.6 dB before a still room, and nothing when all of the picture moves.

AV1 is better by 2 dB at half of the processor, and we did not take it:
- A camera would change codec whenever its owner took the floor. `watch` writes one IVF file or one RTP stream, which cannot follow that. So it would have to be every camera's codec, always.
- As far as we know, Safari decodes AV1 only in recent hardware. We have none to try. A viewer without it would see no full picture at all.
- The frame's seal has two bits for the codec, all taken. And the page and the recorder read a frame's size before they decode it, which needs a parser for each codec.

VP9 for every camera has only the last of these against it. Doing without layers gains as much, but then every lost frame holds the picture.

## VP9
Neither face was kept, so the clips were made again. The face is `movie-hello.mp4` at 140,84, 188 pixels square, enlarged to 700, forwards and backwards, on `IMG_1054.JPG` at half of its lines, with `noise=alls=2`.
That street is harder than either room. So the goal, from 41.2 to 44 dB, is read here as **2.8 dB more than VP8 at 360 lines**. One run each.

| at 400 kbit/s | face, dB | by hand, dB | the face's first key frame | cores |
| --- | --- | --- | --- | --- |
| VP8, 360 lines | 35.7 | 42.1 | 4 KB | 0.11 |
| VP8, 720 | 37.7 | 42.1 | 12 | 0.38 to 0.66 |
| the same at a variable rate | 37.9 | | 12 | |
| the same, with the rate set anew for each layer (it spent 463) | 38.6 | | 12 | |
| **VP9, 360** | **36.6** | **42.6** | 10 | 0.13 |
| the same at a variable rate (424) | 36.9 | 42.9 | 21 | 0.11 |
| VP9, 720 | 37.7 | 42.6 | 10 | 0.33 to 0.38 |
| the same in two layers | 38.3 | | 10 | |
| **the same at a variable rate (412)** | **38.6** | **43.1** | 18 | 0.40 |
| the same with our own quantizers, slowly steered | 39.2 | | 15 | 0.32 |
| the same, with key frames of any size | 40.3 | | 55 | |
| the same, steered fast enough for a cut, in two tunings | 38.3, 38.2 | 41.7, 42.8 | 15 | 0.35 |
| AV1, 720 | 39.5 | 43.6 | 11 | 0.34 |
| the same with our own quantizers | 39.9 | | 12 | 0.32 |

So the face gains 2.9 dB, and a picture that all moves gains 1.0. Through a real page, two nodes and `watch`, the face went from 38.0 dB at 385 kbit/s, as VP8 with 720 lines, to **39.4 at 391**.

- **We had guessed that the codec alone would do it.** At a constant rate it gained nothing on this face. What gains is how the bytes are shared out among frames.
- Choosing each frame's quantizer looked best, until the control had to follow a cut from a still picture to a moving one. Then it lost to the library's own (`patches/own-quantizer.patch`).
  Chromium's quantizer also runs to 255, and not to the 63 that we first gave it.
- Giving the base layer's pictures longer durations changed nothing, and `contentHint: "text"` lost 0.5 dB.
- A variable rate nearly doubles key frames, and the node allows 12 to 30 KB. So only 720 lines have it, and they give it up before any lines. A camera with under 4 Mbit/s of upload thus gains little.
- Firefox encodes VP9 with exact layers too. But it took 0.19 core for 360 lines, against 0.11, so it stays with VP8. Safari does too, since we cannot try it.
- Thumbnails stay VP8. `watch` takes only the video, which keeps one codec through every change of size.

The seal's flags had two bits for the codec. The third is in the number that follows them, which a page's frame has anyway.

A VP9 frame may name a size though it is no key frame. And libvpx takes any bytes that follow a frame for another, which only decoding could find.
So the page reads the first header, and adds an index that names one frame. `publish` takes no VP9 for that reason: a feed's may hold hidden frames.

## The goal of 44 dB
The first trial's footage was not kept, only its recipe, so **the goal could not be measured on its clip.** That trial itself gave 44.1 dB for VP9 at 720 lines in three layers, at a constant rate. The page's settings differ from those only by the variable rate.

We followed the recipe twice more, with `bench/codecs.ts`. The wall is the first picture of `VID_20191220_170832.mp4` at 360 lines, enlarged. The face is the one above, or its 120 pixels at 172,100. One run each.

| at 400 kbit/s, dB | the first trial | this face | closer |
| --- | --- | --- | --- |
| VP8, 360 lines | 41.2 | 37.9 | 38.9 |
| VP8, 720 | 43.6 | 41.3 | |
| VP9, 720, constant | 44.1 | 42.2 | 42.6 |
| **VP9, 720, variable, as the page sends** | | **42.3** | **42.5** |
| AV1, 720 | 45.2 | 43.2 | |

So the page gains 4.4 and 3.6 dB here, where the goal asks for 2.8, but neither clip reaches 44. The variable rate gave from -0.1 to 0.9 dB over four clips, so the first would be at 44.0 to 45.0. That is inferred.

## Who is watched large?
No viewer tells a source how large it shows it. But every page chooses its speaker by one rule, so a page applies that rule to itself. It cannot know of a pin.
Sending 720 lines always would cost each of forty cameras half a core, for pictures that nobody enlarges.

The camera is opened at 360 lines, and asked for 720 only then. It keeps them for two minutes, since a real one may stand still while it changes. No real camera was tried.
`capture/size_choice.ts` goes back to fewer lines if the target is under 280 kbit/s, if the encoder has no time for a fifth of the pictures, or if a key frame is larger than the node says will cross in time. That key frame is not sent.

## What an encoder is told of time
In dim light Firefox fell from 30 pictures a second to 3.6. The page skipped pictures to repay overspending, and the encoder spent the skipped time on larger ones. Now the encoder's timestamps advance
by the camera's mean interval for each picture that it is given, and the true times are kept beside it. The same trial gives 30.1.

## Clips
Blocks of WebP suit slides, and gave a film seven blurred pictures a second.

| how a clip could travel | |
| --- | --- |
| as the sharer's camera | Nothing else changes, but it is not large in the gallery or in a recording. |
| as video while the *screen only* flag is set | The flag and the frames go different ways, so a face could show as the screen. |
| as video beside the blocks | Half of the rate goes to pictures that no page shows. |
| **as video, after a screen frame of 1x1 pixel** | It is in order with the frames. The recorder needed a few lines. |

Motion alone cannot tell a film from a map that is being panned, whose print must stay sharp. So a screen turns into a clip by itself only if it also sounds, and otherwise the sharer is asked.
Its sound is mixed into the sharer's speech, at 32 kbit/s in mono. The whole computer's sound is not offered, since the meeting's own would be in it.
The tests use a drawn tab. A real shared tab has not been tried.
