# Speech on a thread of its own

**Decision:** one worker receives, decodes and places all speech, and posts it straight to the mixer (`web/src/speech/`). The page's thread only tells it the terms, about ten times a second:
the loudspeaker's clock, the gains, and the delay that each source's pictures need. The last terms hold while the page's thread is held up.

## The problem
Each packet passed through the page's thread twice for a member, and three times for a guest. On one core [95.5 to 99.7%](page-fit.md) of speech was played, and any long task made a gap.

## Getting the packets there
| option | |
| --- | --- |
| A worker for the decoder alone | It leaves the first of those passes, and so every stall. |
| A member's whole socket in the worker | A frozen page would no longer stop reading, which is how its node knows. The worker would need its own bound on what it has passed on. |
| **A second socket, which watches no camera** | Chosen for a member. The node needed no change. Speech also comes on the first socket, and is ignored there. |
| A guest's channel of pings in the worker | Each ping and pong would take two more hops, and the clocks' bounds would widen. |
| **A channel for bundles alone** | Chosen for a guest. Pods had one already, so now every host sends on it. The decoder's thread passes speech on by a port. |

A member's worker lives only as long as its line to the node. Its script comes from whoever holds the port, so it must never learn the address of a later run.

A worker cannot read an audio context's time. The page takes it at each telling, and gives the lead that nine in ten of the last twenty readings stayed within.
The old rule added a whole buffer to each reading, which is half a buffer more on average, and jumped with each.

## What it gains
The page's thread is kept busy for 3 s while a note sounds. `page.stage` asks for 2 s of it in Chromium, of a member and of a guest.

| a guest in Firefox, one run each | before | after |
| --- | --- | --- |
| heard of those 3 s, on two cores | 0.10 s | 3.0 s |
| the same on one core, which the busy thread takes | 0.19 s | 0.77 s |

With forty tiles on two cores, which is more than Firefox can draw, it played 92 to 95% of speech before, and all of it after.
It costs a member 0.03 core. [page-fit](page-fit.md#on-a-quiet-machine) has the other figures.

A wrong lead: twice, a guest in Firefox on one core fell to three or five tiles, where the old page had ten, and we blamed the new thread. Taken in turn at a lower load, both had ten, on 0.74 and 0.76 core.
Firefox has so little to spare there that a busy neighbour on the same physical core tips it over.

## Still on the page's thread
- The user's own microphone. A guest's packets are signed and sent with its camera's, on a lane that the page's thread runs.
- Speech by a field line or a web door, and in a browser that hands no data channel to a worker.
