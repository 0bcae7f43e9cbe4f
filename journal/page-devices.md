# Devices and phones as they really are

**Decision:** a picture is made upright before it is encoded, sound is mixed to one channel, and a failure costs one frame. A screen may travel as PNG and JPEG.
Small screens get the same buttons, arranged by the style sheet.

## Capture
Every test had used one fake camera and one fake microphone, lying flat.

| fault | cause | mend | figure |
| --- | --- | --- | --- |
| The chosen device was ignored. | `ideal` is a wish, which Chromium overrules. It was there so that an unplugged device had a stand-in. | `exact`, and the default only on *not found*. The chosen one comes back when it is plugged in. | |
| A phone's picture lay on its side. | A frame carries `rotation` and `flip`, and VP8 does not. | Draw such frames on a canvas. Others are not copied. | |
| Turning it over froze it. | `encode` throws when the rotation changes, and that ended the reading loop. | Each piece is caught alone, and an encoder that throws is replaced. | |
| A voice on one of two inputs was faint in Firefox. | It keeps both channels through its processing. | Ask for one channel, and mix down whatever comes. | -22 dB became -12.4; on both inputs it is -9.6. |

Sending the rotation beside each frame would save the copy. But Safari has no `rotation` to read, and every player, the recorder and RTP would have to learn it.

## Screens without WebP
Safari answers a request for WebP with a PNG. Only the last option was built.

| option | why not |
| --- | --- |
| A lossy WebP is a VP8 key frame in a wrapper, and Safari encodes VP8. | The format would not change. But WebCodecs gives no hold on VP8's quantiser, so sharpness would rest on a rate controller that we cannot run. |
| Write lossless WebP ourselves. | It does nothing for drafts and photographs, and a map is often one. |
| libwebp as WebAssembly. | A toolchain, and a larger page for every guest, for the few who share from Safari. |
| **The browser's PNG for text, and its JPEG for the rest.** | Chosen. Viewers and the recorder tell them by their signatures, and check the size that they claim before decoding. |

All 135 blocks of a 1920x1080 screen, by Chromium's encoders:

| | WebP | PNG and JPEG |
| --- | --- | --- |
| a table | 63 KB | 157 KB |
| 52 lines of small print | 323 KB | 943 KB |
| the largest block | 3.0 KB | 9.0 KB |

So a screen from Safari should take two and a half to three times as long to become sharp. We had guessed under twice. A palette would win some of that back.

## Layout
Sideways, 0.2.0 spent two rows on ten buttons and two lines on the header, which left a slide 140 pixels wide and 11 to 61 pixels of chat. Height is what a sideways phone lacks, so the controls
became a rail at the edge. On 740x330 a shared screen's tile now has over 80% of the display, and the chat's messages over 60% of its height. No camera is fetched meanwhile.

Upright, four wide tiles in a column used about half of the stage. They may now be 4:3 or square, and show the middle of the picture. We tried 3:4 too, which cut the face of anybody who sat off centre.

Controls that fade out would give the last 8%, but then nothing shows whether the microphone is on. A *Join* button that stuck to the bottom of the lobby covered the boxes under it, so on a phone it now comes before the devices.

While a screen is shared its button joins the row, and at 360 pixels eight overlapped. The first test of sharing in Spanish at that width showed it. Their circles now shrink.

**Tests.** `page.devices`, `page.phone`. Neither is a real phone, or Safari.
