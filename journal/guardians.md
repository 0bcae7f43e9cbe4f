# Guardians: mixes across all of a viewer's streams

**The problem.** A viewer behind a 25 ms last mile has a 55 ms round trip to its gateway, and for most cameras no time to ask. Such viewers are a tenth of the daily call.
They had over half of its missed frames and its worst delay, and they broke promise 3 in one scenario after another. A spare on each frame costs 50%.
Our first [mixes](repair.md) summed the spares of up to four frames at the gateway, but a gateway has only three streams, and one double loss spoils the sum.

Parity is cheap only over many symbols, and the only place where all of a viewer's 2,300 symbols a second meet is another viewer.

## What was chosen

A viewer that is short of time for six streams or more becomes the *ward* of three of its gateways. Each of them watches those streams too, and sends it a random combination of
**every small frame that it could still play**, a few times in the 25 ms or so that a loss can wait. The ward takes out the frames that it has, and solves the rest of all the mixes together.
Any n mixes make up for any n losses, wherever they fell. The frames themselves take their usual way, so nothing waits for a mix, and a guardian's death costs only protection.

- **How many.** As a call centre is staffed: the losses expected in the window, plus a margin of their standard deviation. The margin rises with the ward's own misses, and
  the misses that it must put up with rise with the margin, so scarce mixes go to the worst off.
- **Thirty frames in 65 bytes.** A part is named by its stream's seat, its symbol count and the low byte of its number. The rest of its header is coded along with it,
  so a frame of which nothing came is recovered whole.
- **Key frames stay out.** One spare in ten symbols is cheap already, and they would make the system large.

| 160 peers, two regions whole | phones on time | their p99 | useless | upload per useful byte |
| --- | --- | --- | --- | --- |
| a spare for each frame that needs one | 99.871% | 132 ms | 5.2% | 1.254 |
| one guardian | 99.929% | 111 ms | 4.5% | 1.247 |
| two | 99.954% | 110 ms | 4.4% | 1.246 |

With losses in runs and an overloaded London, one guardian left 0.35% of that region's frames missed, two 0.21% and three 0.16%.
At full size, with the [last-moment requests](last-moment.md) of the same day, `shared-relays.toml`'s worst receiver went from 136-140 ms to 111-113.
The gateway's own mixes were taken out; they are in history until `relay: guardians send sliding-window mixes of all its streams to a viewer with no time to ask`.

The design study recommended this, and we had dismissed it on paper, as adding a hop for those who have no time for one. The hop is between two strong peers, and costs 8 ms. A request costs 55.

## Who should be a ward

Viewers who *can* ask once gain only delay by it. In the daily call that is London, and it sets the worst receiver:

| guarded if fewer rounds of repair fit than | worst receiver's p99 | useless | upload per useful byte |
| --- | --- | --- | --- |
| 2, with 15 ms of grace | 133.1 ms | 3.3% | 1.192 |
| 2 | 127.7 ms | 3.6% | 1.198 |
| 2, and 12 ms more | 123.4 ms | 4.5% | 1.212 |

Delay ranks above upload, so the rule is 2.5 rounds, with a smaller margin to pay for it. Those were 7 s of one seed. Over whole calls and five seeds the worst receiver is at 125 to 134 ms, against 135 to 136 before
there were guardians. It is always one of a few London viewers, and what is left in its tail is mostly frames of four symbols or more, which are not mixed, and mixes that come too slowly.

## What went wrong: three more loops

Whatever makes frames late also makes every viewer a ward, and mixes then add to the cause. We had [met that shape before](overload.md), and still walked into it three times.

| what is short | what happened | what now yields |
| --- | --- | --- |
| the region's upload | `shared-relays.toml` went to 6.2% useless, with two regions queueing | from 50% busy, those who can ask once make do with that |
| the viewer's downlink | at 1.56 times what is watched, no pair was served | [the viewer rations its parity and mixes](parity-budget.md) |
| the processor | on real hosts with 7 of 8 cores busy, 83-87% of frames were on time where the old code played 99.9% | a node whose datagrams wait over 1.8 ms gives up optional guards, then parity |

The last did not show in any simulation, even with 4 ms stalls, because there one daemon's work does not delay another's. See [real-runs](real-runs.md).

## Barring the innocent
A guardian that failed its ward was barred for 20 s. [The audit](audit.md) found a phone that missed 2.1% of frames for some seconds after it had been paused. We guessed from the record that it had barred its three
guardians for its *own* silence, and its other three gateways for a freeze of 0.13 s. Now a guardian that is merely away is dropped but not barred, and a ward that wakes gives each a fresh second.
**That was not the cause, or not all of it.** In the audit's next run the phone missed 17, 13 and 3 frames in successive seconds, against 20, 12 and 6 before.

## Where it does not help

A viewer of four streams has too few to mix, and gets plain parity. Nor is there any gain when a frame arrives within 15 ms of its deadline, as across a worldwide map.
Guardians cost about 0.01 of a core a peer where half the meeting are wards.
