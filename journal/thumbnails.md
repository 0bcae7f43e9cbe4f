# Small pictures for small tiles

**Decision:** a camera's thumbnail is a third track: a stream of its own, at a steady 60 kbit/s, routed and repaired like any other.
A viewer's node takes one size of each camera, and keeps the old size until the new one's first key frame.

## The problem
Every viewer took 16 Mbit/s, and over two cores, to show forty tiles of 197 pixels. WebCodecs has no spatial layers, so a small picture takes a second encoder.

## A stream, or a layer?
As a layer of the video's stream, a change of size would be one field in a subscription, on a route that is already there. But every gateway would carry both sizes,
and each source would send 460 kbit/s to twelve regions whoever was looking. The two sizes would also share frame numbers, from which repair and playout tell what is missing.
We did not build that. A stream of its own needed a dozen lines in `route/` and `relay/`. Its cost is that a new spotlight's route is built from nothing.

A stream's name had no bit to spare: 31 for the run and one for the track. Taking one from the run would have changed every draw in every meeting. So the name has 33 bits in memory.
A symbol has a flag for it, and other records spend four more bytes. Six scenarios without thumbnails were compared before and after, and gave the same figures and the same bytes.

## Its rate
| thumbnail | sent to the mean viewer of the gallery call, headers, repair and relaying included |
| --- | --- |
| 70 kbit/s | 5,275 kbit/s |
| **60** | 4,820 to 4,870 |

Both rows are with pins. A frame of 500 bytes carries about 165 of signature and headers, and we had guessed that 70 would fit in 5 Mbit/s. At 320x180 and 15 frames a second,
60 is still more bits a pixel than the video has. We have seen it only on the demo's drawn faces.

The rate does not adapt. Where upload is short the videos yield, and then viewers fall back to thumbnails and shed them.
At first thumbnails counted in the typical rate that an uplink carries, from which the fair rate is reckoned. That read 205 kbit/s where the videos ran at 280, so cameras that had been cut
stayed cut at a load below the goal. With pins and a third of the upload, leaving them out took the pairs served from 96.7% to 99.96%, and the lowest rate from 308 to 400.

Their repair symbols are small, and so cheap. Weighing a missed thumbnail as half a frame saved 4% of all bytes on the quick gallery, and a quarter saved 1% more, for twice the misses.

## Announce both at once
The first API turned the camera on and then its thumbnail. Every viewer heard of the camera first, took forty videos, and changed size a moment later.
With pins and a third of the upload, that cut cameras to a mean of 242 kbit/s for the whole call, against 338 once both went out in one announcement and the thumbnail had come down to 60. So a client sets its thumbnail first.

## One key frame for 600
The nearest viewers ask for a key frame before London's gateway has subscribed, and London asks while that frame is on its way. Answering at once would make two, a second apart.
So the source waits one deadline, and then ignores requests for two. A key frame that nobody asked for no longer starts the second of quiet, or half of all switches would wait for it.
The cost: a picture that has lost a reference is held 150 ms longer, and whoever pins a camera just after somebody else may wait a second, with the thumbnail still moving.

The 95th percentile from a new spotlight to its key frame is 0.31 to 0.38 s when nothing goes wrong. In one traced run two regions got no frame of a London camera for 1.13 s,
and so waited for the second key frame. We took that for gateways that had yet to link to the source, and now a new size is first sought by the way that the old one comes.

## A short downlink
The shedder takes top layers first, then the full size of each camera that has a thumbnail, and only then cameras. On 3.2 Mbit/s a viewer who wants eight videos keeps two or three, and all eight move.

On that line a moment's queue took requests for repair from 25 to 140 a second, the answers filled the line, and it shed one more. Share of frames played, over twelve seeds:

| on a downlink known to be short | |
| --- | --- |
| ask as anybody does | 0.985 |
| ask late and only once, for thumbnails | 0.991, and all eight kept moving on 10 seeds |
| **the same for every stream** | 0.995 |

We took the second first, and its test failed again with the next change to the target. The last is in use at nodes that take a thumbnail: after that change it gave 0.990, with all eight moving on all twelve seeds.
It would probably help every short downlink, but that waits for a run of the whole population.

Asking late made the bursts rarer, but one that had begun still fed itself: a line at 60% stayed full for half a second, and the shedder tightened. The load probe has no part in it: a lone viewer ran none while short.
So such a viewer now also holds its requests while its line receives more than 90% of its capacity. Runs in which all eight kept moving and one was in full, on seeds 1 to 8, alone and on a site of three:

| | of 16 | least share of frames played |
| --- | --- | --- |
| ask late for thumbnails | 13 | 0.940 |
| ask late for every stream | 14 | 0.975 |
| **and hold requests above 90%** | 16 | 0.991 |
| or above 80% | 16 | 0.989 |

On seeds 9 to 24 it held in 32 runs of 32, and the least share was 0.988.

## In the browser
`web/bench/tiles.ts`: forty tiles from 45 real nodes at 2% loss, in headless Chromium with no graphics card. The host had more work than cores throughout.

| | cores | frames a second, median tile |
| --- | --- | --- |
| videos | 2.55 | 27.8 |
| thumbnails | 1.22, 1.33 | 15.0 |
| **thumbnails on one beat** | 0.96, 1.05; and 0.85 in a run that was starved | 14.8, 14.7; 12.0 |

Decoding fell from 0.96 of a core to 0.17, and the compositor became the largest part: some tile changed at every refresh, so it drew the grid at every refresh. Now all thumbnails change together,
15 times a second, except those of people who have just spoken, whose lips cannot wait. From a click on a tile to its full picture took a median of 356 to 394 ms, and 545 in the starved run. The slowest of ten took 394 to 852 ms.

## Where it stands
600 peers in the simulator, just before the target's rule was last changed. Download is all that a peer is sent, what it relays included.

| | seeds | pairs served | mean download, kbit/s | busiest peer's | `switch_s` | promises |
| --- | --- | --- | --- | --- | --- | --- |
| `gallery` | 2, 6-9 | 100% on each | 4,674-4,739 | 7,093-7,446 | 0.33-0.36 | kept |
| `gallery-pins` | 6-8 | 100% on each | 4,968-4,975 | 9,997-11,016 | 0.31-0.35 | kept |
| `gallery-thin` | 2, 6-9 | 99.92, 99.97, 99.90, **99.31, 98.72%** | **5,062-5,386** | 6,616-7,088 | 0.36-**3.38** | **the third broken on four** |
| the same, with pins | 6-8 | **99.38**, 99.53, **98.40%** | 5,611-5,701 | 10,113-10,220 | 0.34-5.38 | the third broken on two |

**With a third of the upload, the goal is met on some seeds only, and the mean download is over 5 Mbit/s.** An earlier build served 99.8% or more on seeds 2 to 5. We traced two causes.
A camera on 5 Mbit/s in London cannot get its key frames to the far regions in time once it has the spotlight. And a line of 340 kbit/s is filled by control traffic alone, so its node never learns of some members.
