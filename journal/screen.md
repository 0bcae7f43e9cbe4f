# A shared screen

**Decision:** a screen is not video. It is a grid of blocks, each sent as a small picture that stands alone, when it changes and then again and again
(conditional replenishment, as in the MBone's `vic`). The blocks travel between the camera's frames, in the same stream.

## The problem
As VP8, a screen of text began with a key frame of 84 to 119 KB at only 1280x720. That needs over 6 Mbit/s on each hop to make 150 ms, so under a cap of 3
nothing ever arrived. It also took the camera's place.

## Options
Only the last was built. The others fail by arithmetic.

| | why not |
| --- | --- |
| A third track, of video | It mends the layout and not the key frame. The track is one bit of every stream's id, and routing, prices and shedding all assume one camera a member. |
| That, with a longer deadline for screens | Every queue and every repair reckons with one deadline. |
| Video, with each large frame cut up and paced | A 100 KB picture is some thirty pieces, and needs them all. If each of 599 viewers misses one piece in a thousand, eighteen lack it, and ask for another. |
| **Blocks** | A loss costs one viewer one block for a moment. No frame is larger than a camera's. The overlay needs no change, and prices the screen as it does any camera. |

## Blocks
A whole 1920x1080 screen through Firefox's WebP encoder, in KB:

| block | small print, lossy | small print, lossless | slide on a gradient, lossy | the same, lossless |
| --- | --- | --- | --- | --- |
| 128x64 | 633 | 486 | 72 | 146 |
| **128x128** | 629 | **452** | **62** | 162 |
| 256x128 | 660 | 424 | 56 | 145 |

We had expected lossy to win everywhere. Each block is now tried both ways, after the soft edges of letters are rounded to eight shades. Wider blocks save little and
make frames of up to 11 KB. Chromium puts a colour profile of 480 bytes in every file, which doubled the slide; it is stripped.

A large change goes out first as one draft, scaled down to a single frame. Each frame lists every block's version, so a viewer who missed a change knows, and
blanks that block: half of yesterday's table inside today's would be a wrong answer. While something moves, it and the blocks that stand still get half of the rate each.

## Where it stands
`web/bench/screen.ts`: real nodes at 2% loss, five other cameras and the sharer's own, 1920x1080. Seconds from turning the page, one run.

| sharer's cap, Mbit/s | first sign | a table is sharp | 52 lines of small print are | a latecomer has the table; the print |
| --- | --- | --- | --- | --- |
| 30 | 0.1-0.2 | 1.5 | 5.3 | 1.2; 5.3 |
| 3 | 0.2 | 1.5 | 5.5 | 1.8; 5.3 |
| 1 | 0.2-0.5 | 4.4 | 10.3 | 2.3; 6.8 |
| 0.5 | 0.4-0.5 | 7.8 | over 40 | 4.5; 32 |

At 0.5 the sharer is told that the screen is slow, and that their cap is why.

## What it costs
Motion is poor: eight drafts a second at most. A viewer cannot take the screen without the camera, which is a quarter of the stream. The sharer learns
what their own node knows (their cap, their line, the meeting's price, a chair's order), and not that one viewer's download is short; that viewer is told.
It has not been tried among 600.
