# The job, its number, and its limits

**The job** is `scenarios/daily-call.toml`. 600 people in 12 regions each watch 40 cameras of 400 kbit/s, with no server, 2% loss on every
hop, and 150 ms from the source's application to the receiver's.

**The number** is `served_pairs`: of the 23,960 pairs of a camera and a viewer, the share that play 98% of their frames and 95% of their
bytes in time, at full rate. The goal is 99.5%. It is the main number because the easier ones can be bought:

| a design that | would score well on | but `served_pairs` |
| --- | --- | --- |
| gives up on London or on phones | mean on-time share, median delay | counts each pair, eligible or not |
| turns the cameras down | on-time share, every delay | needs full rate |
| drops key frames, which are 1 frame in 60 | on-time share | needs 95% of the bytes |
| is slow to recover | promise 3, within grace | gives no grace |

## The arithmetic

- **Upload.** 23,960 pairs at 400 kbit/s are 9.58 Gbit/s, or 16 Mbit/s from the average peer. The peers have 2.18 times that between them,
  and 54% of it belongs to the 150 on office links and fibre. The goal of 1.35 bytes sent for each useful one fills 62% of all uplinks.
- **Packets.** The mean frame is 1,667 bytes: two datagrams. Each peer takes in 1,200 frames and so 2,400 datagrams a second. IP and UDP
  headers alone add 3.4%, and resending what one hop loses adds 2%.
- **Loss.** Two datagrams over three hops all arrive 0.98^6 = 88.6% of the time. A pair needs 98%, so every pair needs repair or parity.
- **Pictures.** A missed frame spoils those after it until the next key frame, 30 on average. So the goal of 98% watchable allows one miss
  in 1,500 (99.93% on time), and binds before the goal of 99.9% on time does.
- **Fan-out.** A 25 Mbit/s camera can send its stream about 60 times over, but then a 10 KB key frame takes 190 ms to leave. In 30 ms it can send
  nine copies. Reaching 599 people from nine copies takes at least two more hops, and each relay adds its last mile twice: 4 to 16 ms.

## The physical limit

No design can beat a pair's shortest path, or send less than one byte for each that is played. The judge works the paths out from each
scenario's cast; `--detail` prints them last. These are for seed 1, before any fault, in ms.

| scenario | pairs | upload over demand | shortest path: p50 | p99 | longest | highest floor | pairs eligible |
| --- | --- | --- | --- | --- | --- | --- | --- |
| daily-call, churn, storm | 23,960 | 2.18 | 32 | 77 | 100 | 107 | 99.6% |
| thousand | 39,960 | 2.19 | 33 | 78 | 103 | 111 | 99.4% |
| slow-tail | 23,960 | 2.18 | 35 | 77 | 99 | 108 | 94.3% |
| shared-relays | 23,960 | 1.80 | 27 | 52 | 61 | 69 | 100% |
| rate-swing | 23,960 | 2.18 | 27 | 52 | 60 | 71 | 100% |
| uneven-call, were everyone to watch everything | 23,960 | 2.16 | 34 | 75 | 97 | 111 | not comparable |
| call-200 | 7,960 | 2.21 | 28 | 77 | 89 | 96 | 99.5% |
| storm-200 | 5,572 | 3.15 | 26 | 49 | 54 | 63 | 100% |
| small-call | 45 | 27 | 28 | 44 | 44 | 48 | 100% |

The percentiles are over eligible pairs. A floor adds the largest frame's time on both ends' links.

So **every pair of every agreed scenario can be served**, taken one at a time: the worst floor leaves 39 ms. But that is less than one round
trip on a phone's last mile and its neighbour's, so the furthest pairs have no time to ask for anything and need parity. The daily call's goals
of 75 ms at the median and 125 at the 99th percentile leave 43 and 48 ms over the limit for relays, queues and repair.

No agreed scenario turned out to be impossible by this arithmetic.
