# Where a feed's picture ends, and what a burst of sound is

Both faults were a guess that was made too early, from a hint.

## A picture

**The problem.** `publish` ended a frame at RTP's marker. RFC 6184, 5.1 says that a receiver must not rely on it, and cameras set it on every slice, on SPS, PPS and SEI, or never.
With a marker on each of four slices, a quarter of a picture went out as a frame, and then `publish` ended with "it is not H.264". With none, nothing was published or said.

| option | wrong frames | wait |
| --- | --- | --- |
| Trust the marker until it is wrong | the first key frame, which every viewer then decodes | none |
| Ignore it: end at the next timestamp or first slice | none | one frame, 33 to 40 ms, for every feed |
| Count macroblocks | none | none, but a slice's header does not give its length, so it takes a decoder |
| **Ignore it until it has been right for a key frame** | none, unless a sender changes its ways: then one, and the next frame says that the chain is broken | one frame, for the first key frame and for senders that mark wrongly |

Only the last was built. A *key* frame must vouch, because an encoder that cuts slices by size sends small pictures as one slice, and those prove nothing. Nothing is published before a key frame anyway.
The last picture before a pause goes out after 250 ms. Units that are no picture go with the next one, even under a timestamp of their own. VP8 with no marker now ends by its timestamp too.

A clip of 150 pictures, between two real nodes, marked in six ways: all six give 150 whole pictures. Before, only the one that was marked rightly worked. Tests: `Markers.*`, `feeds.OddSenders`.

Beside it: reserved units are ignored, not called interleaved; sender reports have a CNAME; the SDP has `profile-level-id`.
The recorder drew 704x576 at 16:11 as 1.22:1, and now uses the pixel's shape: `RecordingTest.PixelsThatAreNotSquare*`.

## A burst of sound

**The problem.** `watch --video` [cut the first of long batches](bug-batched-sound-cut.md) to half a second, since it looks like a backlog after a stall.

- Taking the first burst for a batch, as `record` does, leaves a real backlog of 3 s playing 3 s behind its picture, and drops the live speech after it.
- Holding it until the next batch shows what it was leaves a live player with nothing for up to 10 s.
- **Holding what would be cut until 250 ms have told** was chosen. Live speech follows a backlog within 20 ms, and a pause follows a batch. The half second that went out at once covers the wait.

It applies to any burst that begins in step, so also to the first batch of a feed that was live before. Of 100 packets in one batch, 100 now reach the player. Tests: `Rtp.LongBatchesBesideAPicture*`, `Rtp.ALoneBatch*`, `Rtp.ABacklog*`, `feeds.OddSenders`.
