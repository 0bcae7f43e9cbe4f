# Where the browser call's frames were lost

**Decision:** a guest's camera leaves a far host more readily, its small frames have two repair symbols from the start, a far guest is probed and referred sooner, and a host's guests give way to parcels with less slack.
`browser-call` still fails on some seeds. All runs are simulated, once each.

## The problem
With a throwaway patch we timed every frame at its guest, at its host and at each viewer's host, and logged every dial and move.
At 787edf96, seed 107 held, and 109, 110 and 111 failed. Seeds 112 to 114 failed part of the way through these mends.

| seed | cause | mend | measured |
| --- | --- | --- | --- |
| 110 | A mobile camera stayed 83 ms from its host for the whole call, on the proof, though it had a standby in its own town. A move had to gain 25 ms for 2 s without a break, and a standby's round trip sways. | The least round trips may show the gain. A newcomer, or one beyond half the deadline, needs only 10 ms. | 310 starved pairs, then none, with the next two rows and before the newcomer's rule |
| 109, 111 | One thumbnail was lost on the way up, 3 s after a failover. The second repair symbol came only after 250 kB, and never above 800 bytes. | Room is presumed until a camera queues, and any frame of one symbol may have two. | Neither seed lost one again. Not by itself. |
| 109 | A key frame took 60 ms to come up a line of 2 Mbit/s. The host's own guests, who had most time, then took two turns in three from the trunks. | They have one in six while a parcel has less slack. | See below. |
| 113 | Lanes were dialled through introducers that had just died, and not again for 2.5 s. | Dialling them again when the host names others. **Taken out,** see below. | Eight cameras, served in the 2 s after the grace, seeds 1 to 5: 99.7, 87, 83, 98 and 75%; with all mends 99.7, 99.7, 99.1, 99.7 and 68%. |
| 112 to 114 | A town's two open members died together, and their guests spent 2.5 s on the proof in the next town. | Beyond a round trip of 57 ms the probe begins at its usual load. | A far guest's first frame came after 3.0 s, and not 4.0. |
| 111, 114 | A latecomer took up to 4 s to find its town, as referrals grew rarer. | Beyond 45 ms they do not. | Not by itself. |

## Key frames from mobile lines
This is `browser-call` cut to 38 s, with only eight cameras, all on mobile lines of 2 to 4 Mbit/s. Which town a camera ends up in weighs as much as any row.

| pairs served | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| before | 92.5% | 89.0% | | |
| guests give way, the guest with least slack goes first, and room is presumed | 96.0% | 89.6% | | |
| that, and a host's guests count in a path's price (dropped) | 96.3% | 92.4% | | |
| the second row, with the first two mends above and a price for bursts | 97.0% | 92.4% | 90.6% | 87.5% |
| that, and copies are planned at the whole uplink's pace (dropped) | 97.2% | 90.6% | 89.6% | 86.6% |

The two dropped rows were a few lines each, and were not committed. The first of them deserves more seeds.

## What failed
- **A price for the burst of a camera's key frames** ("guest: price the burst of a camera's key frames"). A node's first pong knows no need, so it seemed cheap. Cameras moved 3 to 13 times after a failure, against 1 to 4.
- **The guest with least slack first** ("webrtc: give most turns to the guest with the least slack"). It was built for the simulator only and never measured by itself, so it was taken out.
- **Repair for 2.25 times the loss.** The scenario of `OnMobileNetworksAreSeenThroughFarStandbys` failed on three seeds of six with that, and on three with the old 1.75, which stays. Before any of this it failed on two of four. So that test passes on its own seed by luck: a camera on 3 Mbit/s often keeps a standby from seeing the line level.
- **Dialling lanes again** ("guest: dial lanes again once their host names other introducers"). Its test asked for 96% on seeds 2 and 3, and one gave 91.7% once 5efbe319 and its neighbours had come in. That was not traced, so the change went out with its test. On seed 5, cameras that had failed over to the next town moved back just after the grace.
- **Pinging a sender's standbys twice as often,** for that reason. Four seeds of six failed.

## Where it stands
All of these runs still dialled lanes again, and were made before 5efbe319 cut hosts' spares.

| | seeds | result |
| --- | --- | --- |
| `browser-call`, with repair for 2.25 times the loss | 201 to 203 | 203 held. 202 had one pair at 97.3%. In 201 one voice reached a town late until 3 s after the failure. |
| with 1.75 times | 201 to 203 | 202 and 203 held. In 201 one mobile guest played 97.3% of its speech in the 2 s after the grace. |
| `browser-small` | 201 to 203 | 201 and 202 held. 203 had `switch_s` 1.04. |
| | 42 | Three starved pairs, where it had 13. It serves 92.9% after the failure, and should 98. |
| `chaos --guests`, with repair for 2.25 times the loss | 21000 to 21149 | No wrong or late frame. Four left a guest dark (21022, 21035, 21090, 21146), as each did before. Two had a guest over its cap, of which 21139 is new. |
| with 1.75 times | the first 215 to finish, from 21000 | No wrong or late frame. Dark guests in 9, and a guest over its cap in 1. Of the dark ones, the code before also fails those four and 21150, but has no dark guest in 21061 or 21178. It was not run to the end on any other seed, so we cannot say whether darkness has grown. |

## Traced and not mended
- **Dark guests.** Those of 17124 and 21022 come by TCP from 120 ms away under loss, and no probe of theirs had passed.
- **Caps.** The guest of 17151 sends no media, and that of 17080 only 140 kbit/s of the 1,300 that it offers. We take the rest to be mostly acknowledgements, since a browser answers every packet while it sees a gap. A host does not allow for those.

At e26df155, `browser-small` held on seeds 201 to 203. `browser-call` was not played to its end on that code.
