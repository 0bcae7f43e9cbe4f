# Far partners

**The problem.** At a round trip of 230 ms a guest got no sound or picture. A [field line](field-line.md) has no cameras and is 0.9 s behind. A new meeting at 350 ms worked, but took a new link, and gave up 150 ms for all the others.

**What must hold.** The person chooses it, and never gets it by default. The others keep 150 ms among themselves, at no cost. No frame is played past the deadline with which it is labelled. [The manual](../docs/far-partners.md) has the use.

## Options

Only A and D were built. The others were weighed on paper.

| | how | for | against |
| --- | --- | --- | --- |
| A. Raise it for all | An order changes the one value. | One rule. | Near people get later too. It is the chair's choice, and not the person's. |
| B. A deadline for each pair, in the overlay | Subscriptions and frames carry one. | Far members relay for each other, so a far office takes one copy. | Some 220 lines of the main number's path must ask whose deadline. The uplink's order by time left would starve far viewers. |
| C. A field line with pictures | The bridge passes on thumbnails too. | The switch and the dating exist. | Speech is mixed and unsigned: 0.9 s, where physics asks for 0.3. |
| **D. A longer last hop** | The far person is a guest of a host in the middle. Only the hop between the two gets an **extension**. | The overlay does not change. Frames stay signed. | Each takes a whole copy across the ocean. A far member must join as a guest. |

**Down,** the host has each frame by the meeting's deadline, and for that guest it expires an extension later. The bytes are those that all its guests are sent.

**Up,** the page dates each frame one extension ahead, and the host holds it until then. So every relay sees an ordinary frame with 150 ms to go. The host looks at mutes, removals and keys again as it lets each go. The speaker's own mute waits for what is held, or it would cut their last word.

## Where the first design was wrong

| it said | what was built | why |
| --- | --- | --- |
| Two bits in each frame's header. | None. The extension is added to the frame's capture lead, which is signed already. | Players keep the true time of capture with no change. No page could have shown a label for each frame. |
| A signal gives the label. | The *hosting* entry does, and a run has one extension from first to last. | A signal can come after the frames. Nobody plays a guest without its hosting entry. The price is that a change takes a new run, and some seconds. |
| Probes must allow for the longer deadline. | A far partner is never probed, and stays on the proof. | Its clock reading is then early by the way down, so its frames are held that much less: they are sooner, and rest on no even path. The host saves megabytes. |
| A step for each way. | One figure. | On the proof both ways need about a round trip. |
| A change of the deadline needs each frame to say under which it was sent. | Nothing. | The deadline is the viewer's promise to its own user, and it shows the one that it plays by. |

**The choice of host** was foreseen: the nearest may be in the partner's own town, and as late. A host now asks a far partner up to 1 s more, by the share of the meeting that is over 1.2 deadlines from it, there and back. We did not measure that by itself.

**The browser's window** was not foreseen. At 2% loss and 300 ms, a browser's own congestion control carries about 130 kbit/s. A guest's camera has [a lane](../src/roaming/lane.h) for that, but a lane takes ten round trips to open. Until then pictures filled the first connection, its pings waited, and the guest took its host for deaf and moved. One did so 12 times in 40 s.
So a far partner has a lane from the start, for speech too. Its camera waits for that, and the lane's patience grows with the extension. These three were made together: pairs served went from 82% to 100% on seed 1.

## Figures

`quick/far-partners` in the simulator: 12 members in two cities, three partners at 230 ms and three at 300, two of them with cameras and voices, and 2% loss. The judge holds each pair to its label. No run had a late frame.

| extensions at 230 and 300 ms | pairs served, %, seeds 11, 12 and 13 | delay of the slowest 1%, ms |
| --- | --- | --- |
| none | 51.5, 51.5, 51.5 | |
| 150 and 220 | 73.5, 75.0, 77.2 | missed |
| 200 and 270 | 100, 100, 99.3 | 307 to 323 |
| 250 and 320 | 100, 100, 98.5 | 332 to 344 |
| **300 and 400,** as offered | 100, 100, 100; and 100 on seeds 1 to 8 | 404 to 434 |

Less than the round trip does here, since frames reach these hosts with 100 ms in hand. Those of a wide meeting do not, so the page offers the round trip and 30 ms, rounded up.

**What the others pay.** With no far partner, `quick/daily-call`, `quick/gallery-guests` and `quick/rate-swing` gave the same figures to the last digit before and after the extension, and before and after the chair's order.
Then eight partners at about 230 ms joined `quick/daily-call`, each watching six cameras, and one with a camera and a voice. On that one seed every pair was served, as without them. Frames on time fell from 99.97% to 99.94%, the partners' own included, and the fibre lines' median delay rose from 57 to 60 ms. The call of 600 was not played with them.

**In Chromium,** behind a real 230 ms and 2% loss, the offer, the label, both ways and a change of the deadline are `page.far_partners`. One of its first five runs never showed the expected label. We suspected that the offer had followed a round trip with a queue in it, and made it go by the least. It has passed since, but we did not prove that cause.

The judge's promise of 98% now covers a far partner's pairs, by their label. It leaves out a member who is itself far from the founder: that one is near the partner by the map, but the frames go through the middle.

## A chair changes the deadline

The order is like any other, and of two that cross the later holds. The node has one value, which the parts read through their context. The six that keep a copy are told. A host tells its guests. The invitation's figure is only the first value, so links stay valid.
We did not restart each node's parts under the new value: 600 would have dropped their routes at once.

## What is left

- A far office takes a copy for each person. Pods among far partners would mend that.
- A guest takes its host's word for the meeting's deadline, as it does for the time. Others take the host's word for the label.
- [Flows](flows.md), which are off, keep the deadline with which their node started.
- The lab has no event that changes the deadline, so that has not been played at full size.
- In a small meeting, a guest at 230 ms whose line has been probed can play near cameras within 150 ms. The page still calls it too far, by its round trip.
- A far partner who comes through a web door has no lane. [It was tried](far-partners-on-real-processes.md), with the rest, on real processes.
