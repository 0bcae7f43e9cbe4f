# A gateway withheld streams for good by saying that their sources had paused

It still can for a few seconds: `known.false-pause`.

**How it showed.** The lab's `hush` cheat passes on no media, and repeats the frame number that it had. With the three busiest of 50 members doing so, 68% of frames were on time, and their viewers stayed for all of the 20 s.

**Cause.** A viewer [judged its gateway](failure-detector.md) by the frames that the gateway said it had. Microphones and shared screens do pause, and only the gateway said so.

**Fix.** When a stream has been quiet for a second, the viewer asks three of its links, twice a second, whether they are getting it (`src/route/second_opinions.h`).
If two are, and still nothing comes, it takes the stream elsewhere. In the same call 97% of frames are then on time, and the longest freeze is 4 s.

**Tests.** `Cheats.AGatewayThatSaysItsSourcesHavePausedIsLeft`, `APause`.

**Cost.** Two new records. While any stream that comes by a gateway is quiet, a viewer sends up to six datagrams a second, with four bytes for each such stream. Two members who lie together can move a viewer's paused streams to another gateway.

**Still open.** A gateway that owns to having frames is left in half a second, and this one is not. It is avoided only for the streams that it was caught at, so 11% of pairs still fell short of 98% in the last 10 s. And if it is the only way out of its source, nobody can contradict it.
Both would need the source to sign that it has paused, several times a second, and each viewer to check that for each quiet stream. That has not been tried.
