# Making the lab show a collapse

## The problem

At 5079439 the simulated daily call served 100% of its pairs. On 600 real processes, on 48 hosts of 8 cores, it served 4.8% and 0.8%.
With its cameras turned on one by one, the same hosts served 99.99%. So the hosts could carry the call, but not its start, and the simulator could not show why.

A second gap was the same in kind. `parity-fills-downlink` left its thin viewers dark to the end under `run`, and recovered in 5 s under `sim`.

The simulator left out two things:

- **Its peers shared nothing.** One node's extra work never made another late. A loop in which lateness makes work, and work makes lateness, could not close.
- **Its datagrams came evenly.** A node told a full downlink by the gaps between them. The real switch delivers every 0.5 ms, so those gaps were not there.

## What was built

`[hosts]` puts the peers on machines, each with one queue for datagrams and one for the processor. `slow` is a shock. `clump_ms` hands datagrams over at a beat.
A scenario without them gives the same record as before: `quick/storm` and `lines/office` compared equal with `diff -r`.

| choice | the other way | why |
| --- | --- | --- |
| keys of a scenario | flags of `sim`, as in the first trial | A failing case is then one file, which `chaos` can write and the scoreboard can play. |
| the forwarder comes before the downlink | the later of the two waits, as in the first trial | The waits add up on a real host, and the clumps must come last or the forwarder would even them out. |
| `slow` is an event | one shock of a fixed size | It gets `who`, repeats and overlaps from the director. Its grace is that of any other change of rate, 5 s. |
| a clump's datagrams are 3 µs apart | all at one moment | A kernel stamps them one by one. The other way was not tried. |
| the judge allows nothing for clumps | counting them in a pair's floor | It allows nothing for the real switch's either. |

## What each shows by itself

All figures are simulated, on the protocol of 5079439. Limits are set from the mean host's load with no limit and a gentle start: 33,100 datagrams a second
and 0.358 cores with 36 peers and 16 cameras, and 41,400 datagrams with 72 and 20. The busiest host takes 1 to 8% more.
The figures are for the six seconds that begin 10 s after the start or the shock, on seeds 1, 2 and 3.

| scenario in `overload/` | on time, % | lowest rate, kbit/s | seeds that pass | seconds of a core |
| --- | --- | --- | --- | --- |
| (a gentle start at 75%) | 99.9, 100, 100 | 400, 400, 400 | 3 | 12 |
| (a gentle start at 90%) | 92.0, 83.0, 99.8 | 180, 185, 192 | 0 | 12 |
| `start-75` | 99.6, 99.6, 99.7 | 378, 229, 284 | 0 | 10 |
| `start-90` | 95.3, 99.8, 89.8 | 115, 115, 137 | 0 | 8 |
| `shock-75` | 99.4, 99.2, 99.8 | 223, 183, 199 | 0 | 14 |
| `shock-90` | 99.4, 87.6, 99.8 | 103, 100, 100 | 0 | 12 |
| `start-75-large` | **29.5**, 89.5, 89.4 | 100, 122, 147 | 0 | 30 |
| `shock-75-large` | 99.2, 99.7, 99.4 | 142, 218, 217 | 0 | 43 |
| `start-cores-90` | 99.8, 100, 99.9 | 400, 400, 400 | 3 | 8 |
| `shock-cores-75` | 98.7, 99.1, 99.2 | 335, 341, 320 | 0 | 11 |
| `shock-cores-90` | 99.2, 99.1, 99.2 | 227, 232, 248 | 0 | 12 |

- **The forwarder is what collapses a start.** A shared processor does not, even at 90%: a node sees that wait and takes longer turns. It only recovers too slowly from a shock.
- **Size matters.** With 36 peers the call mostly gets its frames back, and fails by rates that stay cut. With 72 it can stay collapsed, as the real one did. The small ones are for working with, and a mend must be confirmed on the large.
- **75% is near the edge.** An earlier way of dealing peers to hosts changed nothing else, and one run of six at 36 peers passed. With 48 peers and 20 cameras, one of six passed too, at half as much cost again. Judge by several seeds.
- **At 90% even a gentle start fails.** We do not know how much of that is the call's own bursts, which no rule would remove.

Clumps alone, in `parity-fills-downlink` on seed 1:

| `clump_ms` | on time | recovery | the fullest downlink is offered |
| --- | --- | --- | --- |
| none | 96.3% | 5.1 s | 2.3 times its rate |
| 0.5 | 72.1% | never | 3.4 times |
| 2 | 73.3% | never | 3.5 times |

With 0.5 it misses about 6,200 frames a second to the end, and 24 Mbit/s is sent to lines of 9. Real processes missed 4,100 to 5,700, and sent 23.

## Real hosts

A region had to fit one host, so the daily call could use only 12. The runs above used a patch that dealt each region over a whole number of hosts, and ignored sites.

Now the regions' work is laid end to end and cut into equal parts, so any number of hosts will do. A line's work is guessed as one for each node, and its uplink over the mean.
Our first rule gave the heaviest line to the host that was still due the most. A host on the border of two regions then got the weak lines of both: 16 peers, where the mean was 12.8.
Dealing in proportion to the quotas gives every host some of each kind. The simulator places its peers by the same rule.

The size of packets between hosts is a flag, `--mtu`. Taking it from the route was the other way, but a route knows only its first hop, and a narrower one further on would lose the call's datagrams without a word.
The route is used to refuse a size that cannot work. What larger packets save was not measured. The new placement has run on four network namespaces, with 12 peers.

## Chaos

A drawn meeting has 2 to 120 peers, so no fixed limit would be near its load. `--shared-hosts` first plays the meeting with no faults, and sizes the hosts from that.
The price is a second simulation, and limits that move when the protocol's load does.

| seeds 910000 to 910039 | `BROKEN` | a pair frozen for over 3 s outside grace |
| --- | --- | --- |
| plain | 7 | 3 |
| `--clumps` | 6 | 2 |
| `--shared-hosts` | 15 | 10 |

With clumps one meeting broke that holds without them, and two held that break, which may be luck. Shared hosts broke nine meetings that hold without them. Seed 910012 is an everyday one with no shock, and plays 3% of its frames instead of all.
