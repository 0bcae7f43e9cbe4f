# Between the protocol and the machine

The protocol has no clock, socket or disk. These are the choices made in giving it them. What they cost is in [cpu.md](cpu.md).

## Who decides that a frame is late

A node cannot keep promise 2 alone: it may be paused between checking a frame and writing it, and its client between reading and using it.
So the node sends `play_by`, and the last check is the client library's, made for each frame as it is handed over and not when the socket is read.
Likewise the deadline runs from the publishing client's own clock reading, so time spent in a paused node's socket counts.

Both ends read `CLOCK_BOOTTIME`. `CLOCK_MONOTONIC` stands still while a lid is closed, and a frame from before the sleep would look fresh after it.

The library first read 64 KB a call. A test that polled it 30 times a second never played one 256 KB frame: each was late by the time that its last
piece was in. It now reads all that has come.

## A client that stops reading

Blocking would stall everyone that the node relays for, and a queue without a bound ends the same way, later. Disconnecting is simple, but a browser tab that freezes
for a few seconds would lose its camera. So once 2 MB wait, a client's frames are dropped, and one range for each stream is kept in their place. Nothing is played
meanwhile, so one range is exact. Targets and other news are kept as the latest of each kind. Answers cannot be dropped, so 16 MB of them unread does end the session.

## When a datagram arrived

A node that wakes every 2 ms, or has just been resumed, would take its own wait for network delay. The kernel's receive stamps avoid that, but they are on the wall
clock, which anyone may step. Errors are not alike: an arrival put too late looks like queueing, which is filtered out, while one put too early looks like a quicker
path and spoils the link's clock offset. So the two clocks' offset is read after every receive, and if it has moved, all that was then in the socket
counts as arriving now (`platform/linux/arrival_clock.h`).

Sending has the same gap and no such cure: a node can lose its core between stamping a datagram and sending it. The first real run on an overloaded machine
played 27 frames up to 45 ms late, all in its eighth second, while links were new. The links' clocks now claim less certainty when young.

## The state folder

Nothing in it is needed to be safe. Nonces and frame identities come from fresh randomness at each start, so an old or empty folder cannot cause reuse. Hence a damaged or full
folder costs only a warning. Whatever cannot be made again (a damaged key, the meeting that `tidemesh host` replaces) is put aside and not overwritten. The lock is on the folder itself,
because a full disk may have no room for a lock file. Known members are saved from another thread, and merged with those saved before, so that a node which is cut off does not
forget everyone it can no longer see.

## Testing routers

Port mapping is tested against a real miniupnpd, and NATs against the kernel's own, in network namespaces: a stand-in would only agree with our reading of the protocols.
`./dev test` unpacks miniupnpd and promtool instead of installing them, since installing would start their servers on the developer's machine.

## Twenty minutes on real processes

`tidemesh-lab run scenarios/hour.toml --duration 1210` at commit `5ec8f50`, on a busy machine, with one change to the file: crashes and leaves spare the six offices,
so that some processes live to the end. They saw a crash every 10 s, and pauses, moves, cuts and floods. Every promise held, and 99.976% of frames were on time.

| resident memory of those six | at 1 minute | 5 | 10 | 15 | 20 |
| --- | --- | --- | --- | --- | --- |
| least, kB | 13,136 | 13,196 | 13,244 | 13,292 | 13,340 |
| most, kB | 13,416 | 13,440 | 13,464 | 13,496 | 13,488 |

That is nearly flat but not quite: each grew by 50-200 kB while some 120 members came and went. I did not find out whether that levels off.

The same again at `1c2e8f3`: every promise held, and 99.966% were on time. Six processes lived throughout, at 21,200 to 21,312 kB, and none changed by a single kB from the fifth minute to the
twentieth. That says less than it seems to, since the heap is now on huge pages and grows 2 MB at a time. The [simulated hour](chaos.md#an-hour) is the finer measure.
