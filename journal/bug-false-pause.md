# A gateway withheld streams for good by saying that their sources had paused

It still can for a few seconds (`known.false-pause`), and for longer if it lets a few frames through (`known.dripping-gateway`).

**How it showed.** The lab's `hush` cheat passes on no media, and repeats the frame number that it had. With the three busiest of 50 members doing so, 68% of frames were on time, and their viewers stayed for all of the 20 s.

**Cause.** A viewer [judged its gateway](failure-detector.md) by the frames that the gateway said it had. Microphones and shared screens do pause, and only the gateway said so.

**Fix.** When a stream has been quiet for a second, the viewer asks three of its links, twice a second, whether they are getting it (`src/route/second_opinions.h`).
If two are, and still nothing comes, it takes the stream elsewhere. In the same call 97% of frames are then on time, and the longest freeze is 4 s.

**Tests.** `Cheats.AGatewayThatSaysItsSourcesHavePausedIsLeft`, `APause`.

**Cost.** Two new records. While any stream that comes by a gateway is quiet, a viewer sends up to six datagrams a second, with four bytes for each such stream. Two members who lie together can move a viewer's paused streams to another gateway.

**Still open.** A gateway that owns to having frames is left in half a second, and this one is not. It is avoided only for the streams that it was caught at, so 11% of pairs still fell short of 98% in the last 10 s. And if it is the only way out of its source, nobody can contradict it.
Both would need the source to sign that it has paused, several times a second, and each viewer to check that for each quiet stream. That has not been tried.

**Attacked.** Two members who answered that every stream was flowing, through 15 s of silence, cost no speech when it resumed, among 12 members or 50.
But a gateway that lets one frame in 20 through (the lab's `drip`) is seldom quiet for a second: 88% of frames were on time over the whole call, and the worst pair played 22%.
Asking sooner would only change how many it lets through. A viewer would have to hold the share of numbered frames that it gets against what others get, without blaming a gateway for its own line. That has not been tried.

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
