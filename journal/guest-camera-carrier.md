# What carries a guest's camera

**Decision:** one more connection, the lane, on which the host acknowledges everything, so that the browser's window stays open. The host controls congestion in its place.
It replaces [four to six lanes](guest-camera-lanes.md), whose code is in 374181e1. The RTP rival is in `web/bench/guest_camera.ts`.

## The problem

A guest's camera was capped at 800 kbit/s, which alone held `real-small` to 16% of its pairs. With only the cap lifted it served 72%. The rate crept up from 400 kbit/s by 50 a second, began again at each new host,
and fell back to 400 for a minute whenever frames had queued twice. The lowest camera's mean was 524 kbit/s.

## Three carriers in real browsers

`web/isolated bench/guest_camera.ts`: Chromium 156 and Firefox 153 behind a Linux NAT, with the frame sizes of `headset-vp8` at 1.2 Mbit/s, whose key frames have 23 kB. Each cell is one run of 20 s on a busy machine.
It gives the share of frames that took at most 20 ms beyond the path, and the median key frame's extra milliseconds. Loss is 2% unless said.

| round trip | browser | lanes, with the cap lifted | **one open lane** | RTP |
| --- | --- | --- | --- | --- |
| 30 ms | Chromium | 98.0%, 34 | 100%, 3 | 94.7%, 9 |
| | Firefox | 98.3%, 36 | 100%, 2 | 91.3%, 49 |
| 60 ms | Chromium | 97.8%, 4 (30 in another run) | 97.8%, 5 (100% in an earlier build) | 95.3%, 17 |
| | Firefox | 97.8%, 9 | 100%, 3 | 35%, 948 |
| 100 ms | Chromium | 99.3%, 3 | 100%, 4 | |
| | Firefox | 95.3%, 6 | 99.8%, 5 | |
| 60 ms, 5% loss | Chromium | 96.3%, 30 | 100%, 4 | |
| | Firefox | 97.2%, 5 | 99.5%, 5 | |
| 60 ms, 2.4 Mbit/s | Chromium | 82.7%, 68 | 99.2%, 5 | |
| | Firefox | 77.5%, 68 | 99.0%, 5 | |

- **Lanes** were better than we had guessed, and none hung. But key frames often wait for a window, and they have the least time to spare. On an uplink of 5 Mbit/s the line itself takes 36 ms, and the two are nearly alike.
- **RTP** pads the frames of a tiny canvas in an encoded transform, and a second browser receives them. Its pacer adds 10 ms to the median frame, even with no loss and with its estimate held at 3 Mbit/s (96.5% at 60 ms).
  Firefox's estimate collapsed at 60 ms. A host could forge its feedback too, but would still have the pacer, and would need SRTP and RTCP.

In `page.guest_camera` a Chromium and a Firefox guest each send recorded 720p at 1.2 Mbit/s, and two more play both. They played 99.8 to 100% in two runs. [Beside other work](eased-tests.md#guests-720p-cameras) they played 82 to 99%.

## Each change by itself

| change | without | with | measured by |
| --- | --- | --- | --- |
| acknowledging losses | 112 to 147 ms, or dropped | 60, 27, then 0 | the wait of six key frames of 24 packets in turn, in the lab's browser at 60 ms |
| padding, when the lane opens | 60, 27, then 0 | the same as yet; 0 with [one more mend](#what-stands-in-the-way) | the same, with that mend's model of the window |
| capacity proved by frames | 16 s | about 1 s | from a camera's start to 1.2 Mbit/s, in `real-small` |
| asking for what is lacking | 99.74, 98.40, 96.77, 92.14% | 99.95, 99.30, 99.39, 93.12% | frames on time on chaos seeds 31012, 31018, 31048 and 31060, of which the last three lose in runs. Lanes had 99.95, 99.54, 99.39 and 94.85%. |
| only the thumbnail, while unwatched | | 1.2 Mbit/s less, and its repair, from every guest's camera but the speaker's | arithmetic. `real-small`'s pairs moved less than its seeds differ. |

On seeds 1 to 6 of `real-small` the lowest camera's mean is now 1,105 to 1,185 kbit/s, and 76 to 97% of pairs are served. Fresh seeds 21 to 23, with the newer clock interval, served 95, 99 and 86%, and 93, 86 and 91% of large tiles.
`browser-small` served 99.6 to 100% on seeds 11 to 16, where lanes served 99.3 to 100%.

## Fairness to TCP

`AGuestsCamera.TakesAtMostTwiceWhatCubicGetsOfTheSameUplink` puts a camera of 1.2 Mbit/s, its thumbnail and speech beside one Cubic flow, both at 30 ms. No window holds the guest back there. Cells are kbit/s of the guest and of TCP.

| uplink; its buffer | 10 ms | 30 ms | 100 ms | 300 ms |
| --- | --- | --- | --- | --- |
| 1,500 | 532, 802 | 667, 824 | 495, 1,004 | 426, 1,075 |
| 2,000 | 624, 1,112 | 1,132, 845 | 533, 1,467 | 384, 1,618 |
| 3,000 | 773, 1,835 | 1,541, 1,426 | 428, 2,572 | 402, 2,596 |
| 5,000 | 1,018, 3,723 | 1,408, 3,586 | 540, 4,459 | 387, 4,615 |

The guest takes 1.34 times TCP's rate at most. Behind a deep buffer it yields to its floor, since its frames are late there anyway. It never goes below that floor, as a member's camera does not.

## What we guessed wrong

- **That TCP's equation should use the guest's own round trip.** At 2% random loss and 100 ms that held a camera on an idle line to 750 kbit/s. It now uses 30 ms.
- **That twice TCP's rate, with a floor of 400 kbit/s, would do.** Behind a buffer of 30 ms the guest took 3.2 times what TCP did. The factor is now one while anything queues.
- **That nothing on the lane is worth sending again.** Under lanes the browser's own retransmissions had mended runs of losses for near guests. Hence the requests.
- **That the padding worked.** Without loss one acknowledgement covered a whole flight, and the window reached 13 packets. The benchmark skipped the first key frame, and so hid that. Measuring padding by itself showed it.
- **That the lab's browsers were faithful.** The simulated one put speech and its repair into one packet, and lost 1.3% of speech. Real ones lost none of 600 small frames. The real runs' usrsctp shrank its window to four packets beyond those in flight. Both were changed, which makes the lab kinder.

## What stands in the way

- **The padding hardly opens the window,** so a camera's first two key frames can wait a round trip. In `SctpReceiver::write_ack` the single acknowledgements must step from `forgiven_`, and not from `through_`.
  `BrowserSender::handle_ack` must then count what it is about to send as in flight. With both, no key frame waited. They have yet to be played in whole calls.
- **Guests by TCP are worse off under loss.** Several connections had hidden each other's stalls. On seeds 31050 and 31037 frames on time fell from 95 to 87% and from 94 to 90%.
  Over 100 seeds from 31000, before the requests, the mean fell from 89.8 to 89.3%, and 50 broke a promise where 47 had. Dealing symbols out over the lane and the main line, on TCP alone, was not tried.
- **A Firefox that still uses usrsctp** may shrink its window as the lab's did. There key frames waited 27 to 87 ms at a round trip of 60.
- **`real-small` misses mostly after its crash.** Cameras then land on hosts 45 to 85 ms away, and some move again.
- **Half of the mobile guests' pairs were unserved among 200 real processes.** With 14 peers, in two towns 38 or 72 ms apart, old and new both served 100%. So the cause is still unknown, and may not be the carrier.
  In the far call the new code left 95% of frames watchable, against 98%, before usrsctp was changed. The one run since was on an overloaded machine, and served 13%.

The mend that has the padding open the window is not in the product yet, since it shifts the simulator's timings and has not had the full tests: [its patch](patches/acknowledged-padding.patch).
