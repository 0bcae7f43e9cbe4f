# The small print of the promises

[The manual](../docs/promises.md) states the promises. These are the corners that the judge decides, and how the nodes keep the deadline, with the reasons.

A changed node can sign two different frames with one number, for different viewers. Each still plays only bytes that the source sent, and only one of the two. No viewer compares its frames with another's.

## Scoring

A camera's **thumbnail** counts as video in every promise and figure. A viewer watches a camera in one size at a time, and a change of size
breaks no watch. The old size is scored until the new one plays, for 1 s at most, and then the new one is, though a node goes on passing the old one for up to 3 s. Promise 3 covers both sizes together, and each by itself.
Whichever is watched, full rate goes by the camera's target.

A **pair** is a source and a receiver that watches it. A frame is **scored** for a pair if it was handed in after warm-up, while both
were running and not paused, and while datagrams could get from each to the other by some route. Scoring leaves out the edges:

| not scored | for |
| --- | --- |
| after either node starts | 3 s |
| after either resumes, or a route between them comes back | 2 s |
| after the camera starts, or the receiver begins to watch it | 1 s |
| before either stops or is paused, the last route goes, the watch ends or the run ends | one deadline |

A pair's **shortest path** is the quickest route through any peers that are awake, given NATs and cuts, with each relay's last mile paid
in and out. Its **floor** adds the time that the source's largest frame, at the highest rate, needs on the source's uplink and on the
receiver's downlink.

A pair is **eligible**, or has enough capacity, while all of these are true. None depends on what the nodes do.

- The floor and the network's jitter together take no more than 60% of the deadline. If only one end is a far partner, the other is within 60% of the meeting's own deadline of the founder.
- No hop of the shortest path loses over 5% of datagrams.
- The receiver's downlink could carry one and a half times all that it watches and hears, at the highest rates.
- The peers connected to the pair could, between them, upload twice what they all watch, at the lowest rates.
- Those of them with no NAT could upload twice what is watched behind symmetric NATs, at the lowest rates.

A **guest** relays nothing and supplies no upload, but for what it offers to a [pod](../docs/pods.md), which counts for guests' pairs only, and not from behind a symmetric NAT. It has paths through nodes with no NAT, and through those behind cone NATs if a node with no NAT reaches both.
Behind a symmetric NAT or with UDP blocked it has only the first kind, and for such guests' pairs, what they watch counts with the watching behind symmetric NATs.
For members' pairs it does not count at all. One that is turned away for want of room is scored all the same.

On [real lines](../docs/scenarios.md), the floor also counts the `stall_ms` and `hiccup_ms` of the pair's two ends, and the `buffer_ms` of any line
that a `bulk` fills in the direction in which the frames cross it. A line that an upload fills supplies no upload meanwhile. A site's line counts once: its uplink as supply, and each camera
that its peers watch as one need. The path between two peers of one site is their LAN.

A **change** is a scenario's event or its undoing, a node starting, or a camera going on or off. Choosing other cameras is not one.

**Grace** is the 2 s after a crash, leave, pause, move or cut, or the 5 s after a link's rate, delay or loss is `set` or a `bulk` or `slow` begins, and the same
again after the undoing. It excuses promise 3 and nothing else.

## The promises in full

1. Always, for every pair.
2. Always, for every pair, restarts included. Misses must be reported between any two frames played within one run of each node and one
   unbroken watch. The judge excuses no late frame, whatever the network and the clocks.
   [Below](../docs/promises.md) is how the nodes keep to that, and where they still fail to.
3. Count eligible frames outside grace. Any of these that has 300 or more must play 98% of them:
   each pair, over the whole run; each receiver, in the 2 s after a grace ends; each source, in the same 2 s.
4. Every byte that a node offers to its uplink counts, headers and control traffic too, even if a queue then drops it. A new cap binds
   1 s after the node is told, and a link that shrinks untold binds after 10 s. Only bytes that leave a site count. A line's own rate
   caps the sum of what its peers offer it, except in the 10 s after any of them starts. From 10 s after a change until the next one, each second's
   mean of a source's target stays within 5% of its mean for that stretch.

## What the deadline rests on

Nothing here is an exception to promise 2. It says how the nodes keep it, and where they fail to.

A viewer must know how old a frame is on a clock that is not its source's. Timings give that only if the path is as quick one way as the other.
`tidemesh status` says, for each stream, how old its frames are at most and which of these it rests on, and the page's *Health* gives the weakest:

| | no frame is late as long as | what comes off the deadline |
| --- | --- | --- |
| **timings** (`an even path`) | the path is no more than 10 ms slower there than back | about 8 ms. While a last mile at either end has not been [shown idle](standing-queues.md), half the round trip to its nearest peer as well. A probe that is too light or too noisy to tell does not show that. A route of under a tenth of the deadline takes the proof, and so does a source that has no peer within 60% of it. |
| **wall clocks** | that is so, or else the two ends' wall clocks agree to within 5 ms | the same, or all that the wall clocks say that the frame is older by, if that is more. |
| **proof** | no datagram arrives before it is sent | all of the way back |

A link that opened behind a transfer takes the proof, until probes at both ends have shown the frames' own way idle. For as long as that stays so, half of the shortest queue that it has met on the way back counts as age, and about 20 ms more.
If all of a node's links have lengthened, that may be a queue too, so half of the rise counts as age on its later links until a fresh probe has passed.

A wall clock is a **witness** only while causality allows its reading on the stream's own path. Unless Linux says that a time daemon holds it, nearly all of its node's links must allow it too. Two dissenters are always forgiven, and
those that are far out count for little. After a step, the reading from before it is a witness too, until the links refute it. A wall clock never makes a deadline
longer than it is with no witness, and never costs more than the proof. Frames are timed by a clock that no time daemon steps or slews.

**A guest's last hop** begins on the proof. Its host then takes it to be even:

| for what the guest | once | which takes |
| --- | --- | --- |
| plays | its downlink has stayed level under a load, as a member's must | about 2 s, and longer at a busy host or on a noisy line |
| sends | the least round trip has been level and is at most 75 ms, and the two wall clocks are witnesses | 8 to 16 s; about 3 s if its camera's uplink stays level under a load, which needs about 7 Mbit/s |

Each host shows that for its own path, and a standby with half of its line to spare does so while it waits. A guest who moves to a host that it has only just dialled is back on the proof for that long.
If an earlier host has shown the guest's uplink clear, a level round trip of over 75 ms counts as one of 75, less the queue that the guest says its uplink could hold.

The browser's wall clock is a witness in both directions, against its host's, at every round trip. If the least round trip ever falls by 5 ms, the hop goes back to the proof.
A probe misses a queue on a very fast uplink, so only the wall clocks can rule out one that came first and keeps still. Without them, that guest's camera and voice lose half of the round trip to its nearest host.

A meeting that is hosted with **`--prove-deadline`** uses the proof for every stream. It assumes nothing about the network or the wall clocks. A frame then
needs a whole round trip, so a far meeting needs about twice the deadline.

**Without that flag, a frame can still be late on a lopsided path whose ends' wall clocks are wrong, or were set over that same path.** It is late by up to half
of the difference between the two ways, less 5 ms. A queue that is older than the node and keeps perfectly still counts as such a path if the probe misses it, as it may on a
line of more than 300 Mbit/s. That is a [known issue](../docs/known-issues.md), and no design can mend it and keep promise 3:

- **Run E.** A datagram takes 80 ms each way between a source and a viewer. The pair is eligible, so promise 3 says to play its frames.
- **Run L.** The way there takes 155 ms and the way back 5. All that happens at the viewer happens 75 ms later, and both of its clocks are 75 ms behind.
  That is just what a time daemon that asks over this path would make of them.

A datagram that leaves at a given reading arrives at the same reading in both runs, each way. So both nodes see the same things at the same readings, and do the same.
The viewer plays the frames in run L too, each at least 155 ms old. More peers do not help: shift all those on the viewer's side alike. Nor does a probe: a fixed delay does not rise under load.

Even the proof takes two clocks to part by no more than 1% on a new link, and by 0.5% at any later time. One that runs further off, as a virtual machine's may, is allowed for as soon as that shows, which mostly takes two round trips.
Frames can be late for some seconds meanwhile, above all under heavy jitter or behind a queue, and on a lopsided path where a right clock that no time daemon holds is [outvoted](bug-outvoted-clocks.md) by three or more. Both are [known issues](../docs/known-issues.md).

## The figures, exactly

| key | meaning |
| --- | --- |
| `served_pairs` | **The main number.** Of all pairs, eligible or not, the share that played 98% of their scored frames and 95% of those frames' bytes, at full rate. Full rate is a mean target of 95% of the camera's `max_kbps`, or of the lowest `rate_kbps` that the scenario expects if that is lower. Grace does not count. |
| `large_served_pairs` | the same for large tiles alone: of the pairs that watched a camera in its full size, by those frames only |
| `rate_kbps` | the mean target of the source for which it is lowest |
| `fairness` | that, divided by the highest |
| `eligible_share` | eligible frames over scored frames |
| `on_time`, `speech_on_time` | eligible frames that were played, as a share. Grace does not count. |
| `worst_pair` | the lowest share among the pairs that promise 3 covers |
| `watchable` | eligible frames that were played along with every frame back to their key frame, as a share |
| `freeze_ms` | the longest that a scored, eligible pair went without playing a frame |
| `delay_p50_ms`, `delay_p99_ms` | of eligible frames, taking a miss as 1,000 ms |
| `worst_receiver_p99_ms` | the highest such 99th percentile at any one receiver |
| `excess_p99_ms` | the 99th percentile of how much longer a frame took than the shortest path |
| `upload_per_useful` | bytes offered to the network, LANs aside, for each byte of video played |
| `useless_share` | of the coded bytes received, the share that told their receiver nothing new. This one is the nodes' own count. |
| `recovery_s` | the longest wait, after a fault, for a 2 s window in which every receiver and source passes promise 3's test |
| `settle_s` | the longest wait, after a change that 15 s of quiet follows, until all rates are steady for the rest of that quiet |
| `join_s` | how long a node that starts after warm-up needs to play 90% of the cameras that it watches and can reach: the 95th percentile, taking never as 1,000 |
| `wrong_frames`, `misordered_frames`, `late_frames`, `unreported_misses`, `cap_breaches` | breaches of promises 1, 2 and 4 |
| `cores_per_peer`, `max_cores`, `max_rss_mb` | real processes: the mean and the highest use of a processor, and the highest of memory |
| `lab_lag_ms` | real processes: the 99.9th percentile of how late the lab itself was, or how long the nodes waited for a core. Above 10 the run is not valid. |
| `site_copies` | all bytes sent to a site's line, over those of the outside frames that its peers watch and hear, for the site where that is highest |
| `switch_s` | 95th percentile of the time from an eligible pair's change to a large tile until a key frame of its video is played |
| `download_kbps`, `worst_download_kbps` | all bytes offered to a peer's downlink, what it relays included: the mean over peers, and the highest |
| `downlink_load` | those bytes over what the downlink carries, in the busiest whole second of any line |
| `unexcused_freeze_ms` | as `freeze_ms`, with each freeze's time in grace left out |
| `file_s`, `file_median_s` | the longest and the median wait for the scenario's file: from opening it to having all its bytes right, and for its sender until it is *Sent* (a guest: until its host has it). Not measured if that wait had not ended. |

A figure is `null` when there was nothing to measure. That misses an expectation, except for `recovery_s`, `settle_s`, `join_s` and the
figures of real processes.

## Where the words could be read two ways

The judge takes the reading that is harder on Tidemesh.

| question | reading |
| --- | --- |
| Does promise 3 cover speech? | Yes, apart from video. |
| Is a frame that breaks promise 1 or 2 still played, for the figures? | No, it is a miss too. So is one that the source's node refused. |
| Does a download excuse a source, or an upload a viewer? | No. |
| When must a miss be reported? | By the time the next frame is played. |
| Does a cut excuse a pair that has a way round it? | No. Nor need each hop of that way work in both directions. |
| Is a frame that was in flight when a relay died within grace? | No. Frames are placed by when they were handed in. |
| Are a camera's last frames scored? | Yes, up to the moment that it is turned off. |
| Does speech count as upload needed, or as useful bytes? | Neither. |
| Whose mean target makes full rate? | The source's over the window, and also over the pair's part of it. |
| Which seconds, for the cap? | A window slides in steps of 5 ms, from the node's start. While a lower cap does not yet bind, the old one does; a higher one may be used at once. Each second of the run in which a breach begins counts once for each peer. |
| Which seconds, for steadiness? | A window slides in steps of 100 ms. |
| Which faults is `recovery_s` timed from? | Every event and every undoing. |
| How are delays rounded? | Up, to 0.1 ms. Lateness is exact to the microsecond. |
