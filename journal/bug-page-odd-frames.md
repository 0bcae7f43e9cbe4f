# One member's frames made pages lose notices, or take gigabytes

**How it showed.** With frames that were falsely marked as key frames, a page showed 8 to 21 of 30 chat messages. A grey camera of 12000 by 12000 pixels took a tab to over 4 GB.

**Cause.** The decoder threw inside the loop over a WebSocket message, and the rest of that was dropped. Nothing limited a camera's size.

**Fix.** A decoder that throws is closed like one that fails later. Each notice is read, and each listener called, by itself, and a fault is reported without stopping the next.
`web/src/play/picture_size.ts` reads the size from every frame, by the codec of the decoder that would get it: VP8's header, and every H.264 sequence parameter set.
One that decoders could read in two ways is refused. The page now shows 30 of 30, and the tab goes from 215 MB to 216 MB.

**Tests.** `page.odd_frames`, `page.picture_size`.

**Cost.** Cameras of more than 4096 by 2304 pixels are not shown, nor is scalable or multiview H.264.

**Attacked.** Forty cameras could each be at the limit. Now only three at once may be larger than 1920 by 1088, and a fourth is not shown. The chat's list grew for as long as a flood lasted, and now keeps
20,000 messages (`page.units`). Reading the H.264 parser found no way past it.
But forty streams of 1920 by 1088 could each keep sixteen pictures, in deep and full colour. Now a decoder has 32 MB for the reference pictures that its stream names, and all share 512 MB more (`page.picture_size`).
So only 18 such cameras of plain colour are shown at once. Pictures that a decoder holds only to put them in order are not counted; H.264 allows sixteen.

**Found by** the review of b8965d0, in its part on the clients.
