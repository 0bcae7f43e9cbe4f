# A sharp speaker, and clips

**Decision:** whoever has the floor or the spotlight sends 720 lines, at the same 400 kbit/s, still as VP8. A shared clip is sent as video, under a mark in the screen's own format.

## The codec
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

VP9 for every camera has only the last of these against it, and is the next thing to build. Doing without layers gains as much, but then every lost frame holds the picture.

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
