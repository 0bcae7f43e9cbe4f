# Far partners

**This is a design. Only its first step is built:** a chair sets a new meeting's deadline on the start page. Nothing below was measured, but for the figures that name their source.

**The problem.** At a round trip of 230 ms a guest gets no sound or picture, and is offered a [field line](field-line.md), which has no cameras and is 0.9 s behind. A new meeting at 350 ms worked for a new user, also at 300 ms. Three simulated cities served 31% of pairs at 150 ms, and 100% at 250.
But that takes a new link, and gives up the promise of 150 ms for all the others.

**What must hold.** The person chooses it, and never gets it by default. The others keep 150 ms among themselves, at no cost. No frame is played past the deadline with which it is labelled.

## Where the deadline lives today

It is one constant from the invitation, copied into each part as the node starts. The word is on some 220 lines of `route`, `relay`, `control` and `receive`, and 70 of `guest` and `roaming`. It is not signed, and no frame carries it.
A guest is served by `Guests::forward`, which drops what cannot leave in time for that guest, and `Intake::open` refuses a guest's frame that is older than the deadline.

## Options

| | how | for | against |
| --- | --- | --- | --- |
| A. Raise it for all | An order changes the constant. | One rule. | Repair and relaying use the time that they are given, so near people get later too. It is the chair's choice, and not the person's. |
| B. A deadline for each pair, in the overlay | Subscriptions and frames carry one. | Far members relay for each other, so a far office takes one copy. | Every one of those lines must ask whose deadline. Relays keep frames longer, and the uplink's order by time left starves far viewers. It is the main number's path. |
| C. A field line with pictures | The bridge passes on thumbnails too. | The switch, the label and the dating exist. | Speech is mixed, unsigned and in frames of 120 ms: 0.9 s, where physics asks for 0.3. |
| **D. A longer last hop** | The far person is a guest of a host in the core. Only the hop between the two gets more time. | The overlay does not change, so the others cannot lose. Frames stay signed. | Each far person takes a whole copy across the ocean, 1.4 to 5 Mbit/s. A far member must join as a guest. |

**We choose D,** with A as a separate order. B is worth its cost only if whole offices are far, and pods may give them one copy more cheaply.

## D in detail

A far guest has an **allowance**: 100, 200 or 400 ms beyond the meeting's deadline. The page offers the least that covers its round trip and one repair, where it offers a field line today. Steps keep the label steady.

**Down.** The host has each frame by the meeting's deadline, as now. For that guest a frame expires an allowance later, and its inbox plays by the sum. The host leaves such guests out of the lead that it asks of the overlay, as it does with those on a field line, and out of pods. The frame's bytes are shared with all other guests, and do not change.

**Up.** The page signs each frame with two times. `sent_at` is when the frame enters the overlay, which is its true time plus the allowance. The new field `allowance` says how much that was. The host holds the frame until `sent_at`, as a bridge does, and drops one that comes later than a deadline after it.
So every relay sees an ordinary frame with 150 ms to go. A viewer plays it by the same `play_by`, which is the true time plus the labelled deadline, and shows the label beside the name. No host can stretch it, since it is signed.

Holding costs the difference between the allowance and the way up. Dating each frame by the least way up would save that, but then loss on the long hop eats the overlay's 150 ms, and the label changes with each frame. So we hold, and the way up takes its own, smaller step.
Two far people hear each other after the deadline and both allowances, and the label says that sum.

| the wire | change |
| --- | --- |
| a frame's sealed header | `allowance`, two bits for the step. A node refuses it from anybody but a guest who has signalled it. |
| a guest's request to its host | its two steps |
| a signal | `far`, so that *People* can say who hears and answers late |
| the local API | `allowance_ms` in `members`, since a `frame` has no room. `sent_at` stays the time of entry, so old clients keep their 150 ms. |

**What else reads the constant, and must take the sum for such a guest:** the choice of host (`roaming/search` calls a host useless beyond 0.6 deadlines), the queue and strain limits in `guest/room`, the probes, the uplink's control, and how long a guest keeps an old media key.
A removed or moved far guest may be heard for one allowance longer, unless the host checks again as it lets each held frame go. It must.

**The trap** is the choice of host. The nearest host to Manila may be in Manila, and as late as the guest. A far guest must choose by the sum of its round trip and the host's own delay, among hosts that play the streams in time.

## A chair changes the deadline

An order `deadline` joins the others. Of two that cross, the shorter holds. Nodes hear of it at different times, so a frame must say under which deadline it was sent: the same header field, with the meeting's step beside the allowance. A viewer plays by the lesser of that and its own order.
A change then costs frames for a moment, and never a late one. The invitation's figure becomes only the first value. The constant becomes one value that the parts read, and `welcome` needs a notice that follows it.
That touches all of those lines, though each only by one word. So it lands after D, but **its header bits land with D's,** while the wire can still change.

## Order of work, and the tests that decide it

1. The header's bits, the request and the signal, with the judge reading each frame's label.
2. Down: a guest at 230 and 300 ms plays 98% in the simulator, and none past its label.
3. Up, with the check at release.
4. The page's offer and labels, then real browsers behind a delay.
5. `daily-call` with 30 far guests: the others' pairs and delays must not move.
6. The order.
