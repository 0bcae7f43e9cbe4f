# The largest frame

**Decision:** a node tells its encoder the largest frame that crosses in time, and a host tells its guest. It is advice. The lab's cameras obey only with `limits_frame_size`, so the agreed scenarios keep their traces.

## The problem

Two speakers on cable at 2.5 Mbit/s served 99% of their pairs with key frames of 31 kB, 71 to 87% with 52 kB, and 25 to 34% with 83 kB. Such a frame waits on its source's line, and then on each relay's.
Every viewer who turns to a camera asks for one, so a new speaker, or one new viewer, costs everybody that burst.

## The rule

A quarter of the deadline on the source's uplink, between 12 and 30 kB at 150 ms, and at least three usual frames. The 30 kB is the knee above. The other figures were reasoned, and not swept.
Our first rule had a sixth of the deadline, and no floor in bytes. The page obeys by sending fewer lines, so that would have cut a camera on 3 Mbit/s to 216 lines for good.

An obeying camera of the lab cuts a frame to the limit, and adds those bytes to the next ones, each by a third at most. So its rate is unchanged. What that costs in sharpness is not measured.

| simulated, pairs served, % | keeps its trace | obeys |
| --- | --- | --- |
| 120 members; two of 40 cameras have keys of 83 kB; seeds 1 to 3 | 96.9, 97.3, 97.8 | 99.98, 99.77, 99.98 |
| those two cameras' pairs, if every miss is theirs | 38, 46, 55 | 99.6, 95.4, 99.6 |
| `real-small`, seeds 1 to 6 | 86, 76, 97, 82, 93, 91 | 87, 72, 99, 89, 97, 91 |
| its large tiles | 92, 57, 93, 78, 82, 73 | 93, 62, 95, 78, 85, 74 |

`real-small`'s key frames have 13 to 27 kB on average, so it gains little.

## Options that were not built

- **Refusing larger frames.** An encoder that cannot obey would then never be seen, where now its near viewers see it.
- **Giving a newcomer the last key frame and all since.** Nobody else would pay, but those frames are past their deadline, and are up to ten seconds of video.
- **A key frame for the newcomer alone.** That is a second stream, with its own encoder.

So a new viewer still costs everybody one key frame, but it is bounded, and there is at most one a second. A guest's video that was at rest begins again with the one key frame that its new viewers share.
