# A source with too many links was taken to be cut off

**How it showed.** [On 600 real processes](real-start.md#the-jolt-old-against-new), the jolted call served 74 to 97% of pairs. From the moment that its cut healed until the end, each node dialled 16 to 30 times a second and changed 3 to 5 routes. Control traffic was five times the usual.
The simulator shows the same with 600, where it costs few frames, since processors are free there. With 200 it does not.

**Cause.** Two rules made a loop.

1. A node with over 270 links closes those that it needs least.
2. A gateway that serves somebody who is cut off from the source is a bridge. Its viewers are told so, and each dials the source, to learn on which side it is. One that gets no answer says that it is cut off too, and takes a trunk.

As a cut heals, many gateways are bridges for a moment. Their viewers fill the source, which closes their links. They take that for a cut, so their gateways stay bridges, and they go on dialling.
Viewers with a trunk of their own rose from 160 to 8,500 in five seconds, and each source was dialled about 400 times a second.

**Fix.** A source that has turned a link away has shown that it can be reached. A node that is getting its stream neither dials it again nor counts it as cut off.
And a viewer whose trunk is at a neighbour becomes a plain viewer there once it reaches the source. It could only move to some other member before.

The daily call in the simulator, with its cameras on by 7 s and three regions cut off from 13 to 19 s. Seed 1, and the mean node in the second from 24 s:

| | dials | route changes | datagrams | control, kB | frames missed by all | lone trunks |
| --- | --- | --- | --- | --- | --- | --- |
| before the cut | 0.01 | 0.3 | 3,230 | 64 | 195 | |
| as it was | 29.6 | 3.8 | 5,090 | 221 | 884 | |
| no search when asked the way (below) | 30.8 | 4.1 | 5,150 | 227 | 833 | 8,500 |
| the fix alone | 0.06 | 0.3 | 3,360 | 47 | 44 | 52 |
| **both** | 0.04 | 0.3 | 3,340 | 46 | 53 | 66 |

The fix's two parts were not tried apart. On real processes, seed 941 went from 73.6% of pairs to 99.93%, on other hosts that lagged about as much: 8.8 ms against 9.9.

**Wrong guesses.** We first blamed slow hosts, and then the latest changes to escapes. The old build on the same hosts ruled out both.
Next we blamed the search for a lost source. A gateway asks one member after another, and each of those began a search of its own. Ending that did nothing for the loop. It stays, since beside the fix it saves a sixth of the route changes in the cut and a third of those after it, and pairs served from 10 to 26 s rose from 99.75 to 99.95%.

**Tests.** `AViewerAtAGateway.*`. A call of 420 with two cameras and a cut of 3 s did not start the loop, and the 600 take a quarter of an hour of a core.

**Left.** Parity is three times the usual as the cut heals, and still a fifth too high 20 s later.
