# How the lab works inside

[The manual](../docs/lab.md) says how to use the lab. This is what stands in for what, and the exact models behind a scenario's keys.

## The tables of `--detail`

To find how an overload begins and what keeps it going, read these tables of `--detail`. In the JSON they are under `detail`.

| table | shows |
| --- | --- |
| `by_second` | misses after the warm-up, and the cameras' rates |
| `load_by_second` | for the mean node, from the start: frames played, bytes sent by kind, datagrams and route changes; and the fullest downlink |
| `remedies_by_second` | for the mean node: the moves, dials, announcements and probes that its governor granted, and how many it refused |
| `hosts_by_second` | for real or shared hosts: datagrams and busy cores at the mean host and the busiest, the longest wait for a core, the share of datagrams over 10 ms late, how many hosts had over 1% late, and which had most. A real host counts the datagrams that it delivers, and a simulated one those in and out. |
| `download_by_group` | what all senders together offer a downlink, as a share of what it carries. Above 1 it is overrun. |

To find where the time goes, read these:

| table | shows |
| --- | --- |
| `time_by_phase` | how long viewers wait for their first picture and for all; and for one video frame in 11, when half of its viewers had played it, when 90% had and when the last had, in all and within each region. Beside those stands the limit: the shortest path with no queue, loss or processor. |
| `time_by_activity` | for real processes: the shares of its time in which a node computes, is in the kernel, waits for a core or the disk, or sleeps |
| `last_viewers` | how often each group, each region and the hosts that lag had a frame last, or missed it |
| `by_machine` | pairs by which of their ends are on hosts that lag. A *sound pair* has neither. One of several real hosts lags if over 1% of its datagrams were over 10 ms late in 8 of every 45 scored seconds. It is printed without `--detail` too, so a run that is not valid still has a result. |

## The simulator

What stands in for the daemon and its machine:

- **Waking.** By the daemon's own rule, a node wakes for each datagram, timer or frame, and past 800 wake-ups a second only for frames and every `--batch-ms`. It then takes all that
  is waiting, with the times at which each arrived. Its work takes no time unless `--cores` is given, or the scenario has [shared hosts](../docs/scenarios.md).
  Only on those does one daemon's work delay another's, and does a crowded daemon wake half as often, as a real one does. Each host takes one thread.
- **Pausing.** Up to 2,048 datagrams and 200 frames wait for the node, and it gets them all when it resumes.
- **The disk** holds the identity, what the uplink carried, and up to 32 members to knock at. It is written once the node has joined, every 5 s, and on leaving.
  An `old` disk is the first of those writes.
- **Playing.** A frame that is read after its `play_by` counts as missed, as in the client library.
- **A guest** is a copy of the page in C++, and its host runs the real `src/guest`, `src/session` and SCTP. Each of its connections has a NAT port of its own, and a browser's congestion window.
  ICE and DTLS are only round trips and bytes, within the daemon's rations of new connections. With `udp_blocked` it comes by a model of TCP. It asks no witnesses, and decodes and paints nothing.
- **`step_clock`** does nothing here, because a node is never shown a wall clock. `run` tests that the daemon keeps it so.

## Real processes

- **The network** is a switch in the lab. A node binds a loopback address that nobody else can reach, and sends to its peers' outside
  addresses, which all lead to the switch. That puts each datagram through the simulator's link model, and sends it on from the
  sender's outside address, as a NAT would. A site's LAN leads through the switch too: its nodes are started with `--advertise` and an address there.
- **Clocks** are wrong through a small library that the lab preloads into each node. It offsets, drifts and slews `CLOCK_BOOTTIME`, and also
  steps the wall clock and the kernel's arrival stamps. The node has no test flags.
- **Users** are the lab's own clients of the [local API](../docs/api.md). A frame is played at the client library's clock reading.
- **Guests** are the simulator's, on the lab's own threads and in real time. They reach the nodes through the switch by ICE, the node's own DTLS and usrsctp, set to burst as browsers do.
  Each takes about 0.02 of a core, and as much again in the switch. They check a frame's signature once for all. `udp_blocked` is refused, since the switch carries no TCP.
- **Faults** are signals. An `old` disk is a copy of the state folder from when the node first answered. A node that ends without being
  told to fails the run, and the report gives its last words. So does one that refuses its settings: the daemon takes no cap under
  64 kbit/s, and deadlines of 20 to 2,000 ms.

### Is the run valid?

`lab_lag_ms` is the 99.9th percentile, over the whole run, of how late the lab was with each datagram that it delivered, each frame that
it handed in, and each that it read. A frame that it read counts as having waited since the lab last looked, and a datagram that it had no
time for counts as a second late. Above 10 ms the run is not valid, and exits 3 unless something worse happened.

The lab runs ahead of the nodes, and with root in real time, so it can keep time while they starve. Therefore each turn that a node has on a core counts too,
as late by that node's mean wait for a core in that tenth of a second. A mean hides single long waits, so look at `busy_cores` in the table of hosts
before you blame the protocol: past about three quarters of the cores, nodes wait.
`cores_per_peer` and `max_cores` are the nodes' own CPU time, and include the kernel's work to pass their datagrams to the switch.

In a 40-camera call a node takes about 0.1 of a core, and the lab about 0.04 more for each, or 0.016 with `--share-memory`. So 32 cores carry 150 nodes, or 200. [The journal](lab-cost.md) has the runs.

## Several hosts

Each host works out from the scenario which peers are its own. While there are no more hosts than regions and one, each takes whole regions. With more, the first takes no peers, and the
regions are cut into parts of equal work for the others. A site stays whole, and each part has its share of strong and weak lines. Twelve nodes of the daily call keep 3.5 to 5 cores of a host busy.

With `--share-memory`, on one host or several, datagrams pass between the nodes and the switch without the kernel. A host then carries more nodes, but their processor time lacks that work, and the report says so.
The first host gathers the record, judges it and reports; the others exit 0
when they have played their part. They talk on TCP and UDP port 7390 (write `NAME:PORT` for another), over IPv4, in packets that fit a
1,500-byte MTU. If the whole network between them takes more, say so with `--mtu`: several datagrams then share a packet. With `--share-packets` each waits for others, for up to a quarter of its delay, which spares the hosts' network. Between them pass the call's datagrams, clock readings, records, and facts about their peers: ids, invitations and
bytes sent. No host tells another what to do. None of it is encrypted, so use a network that you trust. A machine takes part in one such run
at a time; to try it on one machine, use network namespaces as `tests/run/run_test.py` does.

- **Slow hosts.** `lab/steal.py 30 90` takes 30% of each of a host's cores for 90 s, in slices of 5 to 40 ms. Start it on some hosts, to play two programs against the same loss.
- **Delay.** A datagram crosses at once and waits at the far end until it is due, so the real delay is part of the scenario's. Hosts must
  be nearer to each other than their peers are, which within a region is a few milliseconds, or the lateness shows in `lab_lag_ms`.
- **Time.** The first host's clock is true time. The others measure their offset from it 50 times a second, and follow it.
- **A host that is cut off** plays on. A silence of a second or more is judged as a `cut` of its peers.
- **A host that is lost** is judged as a `crash` of its peers where its record ends, since records reach the first host every 100 ms.
  Its last few frames cannot be checked, and are left out and counted. Viewers do not replace its cameras. If the first host is lost there
  is no report, but `--record` on each of the others keeps its part.

## Chaos

`no-way` is a proof, from the scenario and the director's draws alone. A peer can send to an address only if it is in the first invitation, or was known to the
peer who gave it a fresh one, or came in a datagram. A NAT lets in only addresses that its own peer has known. Nobody is told its own outside address, and an empty
disk holds none. Everything else is taken in favour of contact: news spreads in no time, nothing else is ever forgotten, and ports are never in doubt. A frame is forgiven
only if no chain of peers could join its source to its receiver at any moment before its deadline. If such a frame was played all the same, the rule is refuted and the seed is `BROKEN`.

`margin_ms` is how near the run came to a late frame. It is the least time from any frame's `play_by` to its true deadline, had the source's last mile been
10 ms more lopsided than the viewer's. In a meeting that has a path more lopsided than that, it supposes nothing. It is usually about 1. Below zero a clock claimed more than it knew, and the seed fails even if no frame was in fact late.

With `--lines`, each seed draws the same meeting as without, and puts it on real lines: no caps, sites, token buckets, small MTUs, stalls, hiccups, slow encoders and file transfers.

With `--guests`, up to 60 guests join it, behind each kind of NAT and some on TCP. In [pods](../docs/pods.md) they relay, only receive, forge or swallow. Any may have a camera, and they move, pause and crash, at times together with the busiest peer.
A seed then fails too if a guest is **dark**: it plays nothing for 5 s, while a member that it can reach uses under half of its upload and could bring it a member's camera within 60% of the deadline.

With `--clumps`, most of that meeting's groups get a `clump_ms` of up to 4, or 8 if it is harsh.

With `--shared-hosts`, it is put on [hosts](../docs/scenarios.md) of 6 to 24 peers, which are limited in datagrams or in cores, and half of the time slowed for up to 2 s.
Its healthy load takes 50 to 75% of the busiest host, or up to 90% if it is harsh, though no host has under 5,000 datagrams a second or a tenth of a core. That load is found by first playing 25 s with no faults.
So the limits follow the program: to compare two versions, play the scenario that `--print` gives on both.

With `--slow-path`, each seed's meeting gets one more viewer, whose route to one region takes 90 to 250 ms each way.

With `--lopsided`, each seed draws the same meeting as without, of whichever kind. Its last miles and backbones are then made up to 150 ms slower one way, and its wall clocks right.
`--wrong-wall-clocks` lets those be off, stepped or slewed instead, and `--prove-deadline` hosts the meeting with that flag. Use them after any change to `relay/caution` or `mesh/wall_witness`.

With `--clocks`, each seed draws a small meeting in which all that happens is hard on clocks: restarts, links that shrink untold, floods, and last miles that
change their length, some for only 50 ms. A thousand take four minutes on one core. Use it after any change to `mesh/link_clock`.

With `--queues`, a source, two relays and four viewers start behind file transfers that keep queues of 20 to 500 ms standing, up, down or both ways. Only promises 1 and 2 and the
margin are meant to hold there. Use it after any change to `mesh/hidden_queue`, `mesh/floor_history` or `mesh/load_probe`.
With `--still-queues`, the lines carry 100 to 450 Mbit/s, so that each transfer is held back by its window, and its queue of 77 to 450 ms never moves.
With `--late-queues`, transfers and floods come and go for 90 s, while restarts keep opening links behind them.

## The scoreboard's spreads

All come from `tidemesh-lab sim --json`, and count from the end of the warm-up. `held` is how many runs kept every promise and met every expectation.

| figure | what it is | least spread |
| --- | --- | --- |
| `served_pairs`, `on_time`, `worst_pair`, `rate_kbps` | [as the judge prints them](../docs/lab.md) | 0.03, 0.005, 0.05, 10% |
| `freeze_ms` | the longest freeze | 150 ms or 50% |
| `cap_breaches` | breaches of a cap or a line's rate | 50% |
| `route_changes` | changes of upstream, at all nodes | 10 or 25% |
| `links_opened` | new links, counted at both ends | 10 or 15% |
| `control_bytes` | upload for routing, membership and probes | 8% |

### When it exits 1

- **A scenario is worse.** The median of its runs' changes is beyond its spread: the range of its runs in the table, or the least spread if that is more.
  One that looks worse is first played on the table's other timings too, and judged on all nine runs.
- **All are a little worse.** Over 12 runs or more, the mean change is beyond three standard errors, and beyond a fifth of the least spread.
- **A run is broken.** A frame was wrong, late, misordered or missed without a report, or a node crashed. `--write` does not accept that.
- **A run has no row** in the table.

For the agreed calls of 600 peers the table has only their own seed, and nothing yet for `slow-tail`, since a run takes 11 to over 23 core-minutes. Play them with `--seeds own`.

One seed alone (`--seeds own`) is a third of the work, but it can be worse by luck.

### What `./dev test` still asks of them

The tests `frames.NAME` play each scenario whole, on its own seed. They fail on a broken run, under one of [its floors](../tests/scoreboard/floors.toml), and when `on_time` is 0.1 under the table's worst run.
`--write` changes no floor. A floor that is missed today is [a known bug](../docs/known-issues.md), with a test `known.floors/NAME`.
The largest are left out: `call.daily-call` and the small copies in `scenarios/quick/` stand for them.
After the tests it runs `./dev scoreboard --quick`.

## Scenarios

A datagram waits in its sender's uplink, crosses that last mile, half the round trip and the receiver's last mile, and waits in the
receiver's downlink.

### `[hosts]`: machines that peers share

For `sim` only. Without it each peer has a machine to itself. With it, one peer's work delays another's, as on the hosts of a large `run`.

| key | meaning |
| --- | --- |
| `count` | how many. Peers are [spread over them](../docs/lab.md) by region, with about equal work for each. |
| `pps` | the datagrams a second that each can pass, in and out together, behind a queue of 100 ms. A node takes that wait for the network's. No limit unless given. |
| `cores` | the processor that each one's nodes share, as one queue. A turn takes 25 µs of a core, and 5 more for each datagram received and 9 for each sent. A node can see that wait. No limit unless given. |

To choose a limit, play the scenario with only `count`, and read its healthy load from `hosts_by_second` under `--detail`.

#### `[hosts.laggards]`: those that stall

Some of the hosts stand still at random. With as many hosts as peers, they are members' own laptops. The table `by_machine` scores the pairs that have neither end on one
apart from the rest. The laggards take their values in even steps from each `[first, last]`, so every seed has the same mild and bad ones.

| key | meaning |
| --- | --- |
| `count`, `adjacent` | how many. They are spread evenly over the hosts, in runs of `adjacent`, which is 1 unless given. |
| `stall_ms`, `stalled` | the longest stall, and the share of the time in stalls. Lengths are even in their logarithm, from an eighth of the longest. |
| `holds` | what a stall holds: `"processor"`, `"network"`, or `"both"`, the default |
| `pps` | in place of the other hosts', behind a queue of 300 ms |
| `from_s` | when it begins |
| `spell_s`, `calm_s` | stalls come in spells of this mean length, with calm between |

### `[[group]]`: peers of one kind

| key | meaning |
| --- | --- |
| `name`, `count` | |
| `regions` | weights, as `{ miami = 3, chicago = 1 }`; even if not given |
| `up_kbps` | the uplink |
| `cap` | what the node is told: `"line"`, which is its `up_kbps` and the default; `"none"`, as with no flag; or a number |
| `down_kbps` | the downlink |
| `access_ms` | the last mile, one way |
| `asymmetry_ms` | added to it on the way out |
| `buffer_ms` | how much each direction queues before it drops; 100 unless given |
| `loss`, `loss_burst` | this link's own, each way, and how many of all its datagrams are lost in a row |
| `burst_kb` | the line is a token bucket this deep, each way: after a pause, that much passes at once |
| `mtu` | larger IP packets vanish, each way, with no ICMP; 1500 unless given |
| `site` | the group's peers in one region share a line, in [sites](../docs/scenarios.md) of this many, up to 60 |
| `stall_ms`, `stall_every_s` | Wi-Fi: the peer's datagrams are held both ways for up to this long, and then go on in order. Stalls come at random, every 5 s on average unless given. |
| `jitter_ms` | the mean of a delay that the last mile adds to each datagram, each way, on top of the network's. It has a heavy tail (Lomax, shape 2): half are under 0.4 times this, one in 100 is over 9 times, and none over 100. Datagrams can pass each other. The judge allows nothing for it. |
| `clump_ms` | the peer is handed its datagrams only this often, 3 µs apart, as by Wi-Fi that aggregates them. The switch of `run` does that every 0.5 ms anyway. The judge allows nothing for it. |
| `hiccup_ms` | about once a second the node loses its core for up to this long. Under `run` that is SIGSTOP, and no pause for scoring. |
| `nat` | `"none"`; `"cone"`, which lets in only those it has sent to; or `"symmetric"`, which also uses a new port for each, and so can reach only peers with no NAT. Both forget after 30 s of quiet. |
| `clock_offset_ms`, `clock_drift_ppm` | how wrong its clocks are, the wall clock among them |
| `wall_error_ms` | a time daemon holds its wall clock this far from the true time instead; 0 makes it right |
| `slew_ppm` | a time daemon slews its wall clock by this all through the run, and under `run` its `CLOCK_BOOTTIME` too |
| `watch` | `"all"`, or how many cameras, drawn so that the second most popular is half as likely as the first, and so on. Everyone hears all speech, up to 16 microphones. Beyond that only [the loudest](../docs/api.md) are sent, and `speech_on_time` counts the others' frames as missed. |
| `rewatch_s` | swaps one camera for another this often |
| `large` | how many of its tiles are large. They show its pins, and then the latest spotlights. It takes the other cameras' thumbnails. Unless given, it takes every camera in full, and cannot show thumbnails. |
| `guest` | `true`: these have only a browser, and [hang on](../docs/guests.md) a node. Not in the first group. They can send, and events can hit them. |
| `extension_ms` | These guests are [far partners](../docs/far-partners.md), and have chosen this much, in steps of 10. The judge adds it to the deadline of each pair that they are in. |
| `udp_blocked` | `true`: these guests come by TCP, and so reach only nodes with `nat = "none"`. For `sim` only. |
| `pod` | their part in [pods](../docs/pods.md): `"none"`, `"receives"`, `"relays"`, `"forges"` or `"swallows"`. Unless given they relay, but only receive if the group's name has `phone` or `cellular` in it. |
| `consent` | the share of them that takes that part; 1 unless given |
| `pins` | how many of those are its own choice, drawn by popularity; none unless given |
| `start_s` | joins then, instead of at the beginning |
| `first_invitation` | `true`: it does so by the first invitation, as when one link is sent to everybody |

The first three peers of the first group have no NAT, start first and are named in the invitation. Someone who joins later, or comes back
without a current disk, is given a fresh invitation by a peer that they can reach. A node is told its invitation, its cap and what to watch.
It is told nothing else in the file.

#### Sites

The peers of a site are on one LAN (1 Gbit/s, 0.3 ms, no loss), at addresses that only they can reach, behind one line and one NAT. The line's
keys are drawn once for the site, and a `set` or a `bulk` on one of its peers hits the whole line. The NAT does not loop back what is sent to its own
outside address. A region's last site has those who are left over, however few, and the three in the first invitation are never in one.

### `[[camera]]`: makes peers into sources

| key | meaning |
| --- | --- |
| `who` | which peers, among those that are not sources yet |
| `min_kbps`, `max_kbps` | between which the encoder follows the node's target; 100 and 400 unless given |
| `fps` | 30 unless given |
| `trace` | frame sizes: a name from `lab/traces`, a CSV of `bytes,key`, `"mixed"` for any built-in one, or `"constant"` |
| `talking` | how many also send speech, 80 bytes every 20 ms |
| `lag_ms`, `overshoot` | the encoder takes up each target this late, and produces this many times it |
| `limits_frame_size` | `true`: the encoder makes no frame above [its node's limit](../docs/rates.md), and spends those bytes on the frames that follow. By default it keeps to its trace. |
| `thumbnail_kbps` | it also sends a thumbnail at this steady rate: every second picture, with sizes from the same trace. Asked for a key frame, either encoder skips to its trace's next one. |
| `start_s`, `stop_s` | 5 and the end, unless given |

The built-in traces are from libvpx and x264 at 400 kbit/s, 640x360 and 30 fps, with a key frame every 2 s. A source starts anywhere in its
trace, loops, and scales each size to its target. Every frame refers to the one before it, back to a key frame.

### `[[event]]`: accidents

`at_s` says when, and `who` to whom. `for_s` undoes it after that long. `every_s` repeats it, with a fresh choice of peers, until just
before `until_s`.

| `do` | what happens |
| --- | --- |
| `crash` | SIGKILL. Undoing restarts it with `disk = "keep"`, `"empty"`, or `"old"` (as after its first start). |
| `leave` | SIGTERM. Undoing restarts it. |
| `pause` | SIGSTOP, then SIGCONT. |
| `cut` | Nothing passes between `who` and `from`, which is everyone else unless given. With `one_way = true` only what `who` sends is lost. |
| `set` | Changes `up_kbps`, `down_kbps`, `access_ms` or `loss`. With `told = false`, or a `cap` other than `"line"`, the node keeps its old cap. Of two that overlap, the later holds. |
| `move` | The peer gets a new address, and its NAT forgets everything. |
| `step_clock` | Its wall clock jumps by `by_ms`. |
| `flood` | A stranger sends it `pps` datagrams a second: noise, and cut, altered and replayed copies of real ones. |
| `bulk` | Somebody's file transfer shares its line, with `direction = "up"` or `"down"`: one Cubic TCP flow with an idle round trip of 30 ms. At 0 s it chooses among all peers, started or not. |
| `slow` | The [hosts](../docs/scenarios.md) of `who` have only this share of their `pps` and `cores`: `speed`, from 0.01 to 1. Of two that overlap, the slower holds. |
| `cheat` | For `sim` only, and for good. The peer turns hostile, with all that a member knows. From then on it is scored as if it had crashed. |

| `how` it cheats | |
| --- | --- |
| `beg` | It subscribes to every camera at its source, as a bridge with 65,535 dependents that can bear 1 kbit/s. It sends its own rate report twice, replays others', alters them, and makes up more. As a relay it claims a hundred times its uplink, overloaded. As a gateway it advertises no load, and tells those that come that there is no room. |
| `crowd` | It links to everybody, and fills its line with made-up members, most with a camera or a microphone, with rumours of more, and with requests for introductions and for the directory. |
| `forge` | It sends frames in other sources' names, well formed and ill, whole and in part, with the next numbers and far-off ones, and replays true ones: to every peer, and through every relay that it can reach. It alters a tenth of what it relays. |
| `impersonate`, `frameup`, `amplify` | One part of that each: well-formed frames with the next numbers; rubbish, to get honest relays blamed; orders for a source to pass one symbol on 42 times. |
| `glut` | It subscribes at one neighbour to the video and speech of every member, whether they send any or not. |
| `swallow` | It answers everything as before, and passes on no media. |
| `hush` | It swallows, and says of each stream that its source has paused. |
| `drip` | It hushes, but lets one frame in 20 through. |
| `skim` | It hushes, but lets three frames in four through. |
| `plead` | It skims, and says that it is only just overloaded. |
| `dawdle` | It skims, and says that frames reach it too late, while it quotes their true age. |
| `starve` | It sends nothing of its own streams, and tells whoever asks that it does. |
| `deny` | It swallows, and says that it is not getting the streams itself. |
| `flatter` | It makes every downlink pass its load probe, whatever is queued there. |
| `boast` | It claims a hundred times its upload and no load, and then swallows. |

Each key of a `who` narrows the choice among the peers that are up:

| key | meaning |
| --- | --- |
| `group`, `region` | a name, or a list of them |
| `role` | `"source"`; `"relay"`, which is anyone else; or `"invite"`, the three in the first invitation |
| `count` | how many; all unless given |
| `pick` | `"random"`, or `"busiest"`: those that sent the most in the last 2 s |

### `[file]`: one that is sent to the chat

Only the simulator plays it. `daily-file` and `quick/file` have one.

| key | meaning |
| --- | --- |
| `mb`, `at_s` | its size in MiB, and when it is sent |
| `from` | a `who`, of whom one sends it. By default, anybody. |
| `opened_by`, `opened_s` | who downloads it, and when. By default everybody, at once. |

### `[rooms]`: working groups

Only the simulator plays them. The founder opens `count` rooms at `at_s`, or with no count one for each region, and recalls them at `until_s`. A pair counts while both are in one room, from 3 s after each move.
A frame that is played in another room 2 s after they opened is a wrong one. `working-groups` has them.

### The later scenarios

The other files there came later, each to try one thing: most are about [rates](../docs/rates.md), and `hour` is for seeing whether memory stays flat. `./dev test` plays only a few minutes of such churn.
In `forgers`, three members of `call-200` forge frames and one invents a crowd. In `beggars`, three report a shortage that is not there.
`daily-call-gentle` turns its cameras on one by one, and `daily-call-jolted` adds two failures to that. `field-line` has one viewer on a satellite line.
`few-public` is the daily call with only 12 public members. In `full-lossy` and `full-slow-relay`, one thing changes in a meeting that has no room to spare.
`scenarios/quick/` holds small copies of these, and `scenarios/nasty/` other maps and accidents. Each says at its top what it is for, and
`./dev test` plays them. Those that do not pass yet are on [the scoreboard](../tests/scoreboard/README.md).
`scenarios/slow/` holds calls of over a hundred peers on hosts that stall or are short of capacity. They are measurements, and no test plays them. Those named `*-control` have no laggard.

`scenarios/overload/` holds calls whose own remedies can keep them overloaded. In `start-*` all cameras come on at once, and in `shock-*` the shared hosts are slowed for 2 s. The number is the
share of the mean host that the healthy call takes, and each must play 99% at full rate 10 s later. In `late-hosts`, one host in three turns slow for good. In the two `*-fills-downlink`, thin viewers are delayed for half a second.
`scenarios/lines/` holds meetings of thirty on real lines. Each is the twin of one that was [played on kernel networks](real-lines-lab.md).
