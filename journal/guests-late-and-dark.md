# Guests' cameras that came late, and guests who stayed dark

**Decision:** a host routes a guest's frames by the age at which they reach it, each host tests its own way to a guest, and a probe grows until it can tell. All runs are simulated, once each, unless they say otherwise.

## A guest's frames were routed as if new
`browser-call` failed on seed 81. With a throwaway patch we timed each missed frame at the guest's host and at the viewer's.
All the starved pairs were of one camera, on a mobile line of 3 Mbit/s in San Juan. Its frames took 35 ms to come up, and its key frames 55.

The host planned for an age of zero, as for its own camera. So each subscriber seemed to have 35 ms to spare for relays. And it quoted zero, while gateways quoted the truth, so a trunk of one's own always seemed that much quicker.

| seed 81 | served, whole run | starved pairs | `switch_s` | expectations |
| --- | --- | --- | --- | --- |
| before | 98.5% | 79 | 3.26 | two missed |
| with the true age, and the probe below | 99.5% | 4 | 0.52 | met |

That run also asked again for a key frame that had reached a host too late for its guest. A copy with 170 people did not have the fault: the age alone took it from 99.4 to 99.8% on one seed, and from 99.9 to 99.8% on another.

**What is left** there is the host's own burst. A key frame for a dozen trunks holds an uplink of 56 Mbit/s for about 30 ms, and reaches no other town before 105 ms.

## One host's word for another's path
[That rule](guest-camera-failover.md) let a queue on the new host's path pass for distance, and so [made frames late](eased-tests.md#a-second-reading-up-to-bf8af86).

| option | result |
| --- | --- |
| The word lapses once the host's own probe finds a queue | Frames are late until it has. Dropped. |
| No word at all | A mobile camera whose standby is 86 ms away stays on the proof: 82% of pairs served, against the 96% of `OnMobileNetworksAreSeenThroughFarStandbys`. |
| **None for playing. For sending, the host's own round trip must be level, and counts as 75 ms at most** | The error that a still queue can cause is no larger than on a short path. |

The cost: a guest who moves to a host that it has only just dialled plays by the proof for about 2 s, and sends by it for 8 to 16.

## The probe
| seed of `chaos --guests` | cause | mend | now |
| --- | --- | --- | --- |
| 9216 | Far guests needed 2.3 s to get in, and then five rounds, a few guests at a time. | One that plays next to nothing begins at the full load. | not dark |
| 14072 | By TCP, the delay rose by 2 to 5 ms under any load, and 1.1 was allowed. | If rounds do not tell, the load doubles, up to 22 Mbit/s, and the rounds grow longer. | not dark |
| 12043 | Under 20 ms of jitter, a host on cable cannot spare a load that tells. | none | dark |
| 14096 | Four dials of doors beyond a cut held all the lines for 5 s. | With no host, a dial that is unanswered for 0.7 s holds no line. | not dark |

The line that a queue must show on is the same, 150 Mbit/s. The heavier loads are only for guests more than 45 ms from their host.

## The search
A guest behind a symmetric NAT told its host so only at its next greeting, up to 30 s later. Meanwhile it was referred to members behind NATs, each of whom used up its town. It now says so at once.
A camera in Seattle stayed in Los Angeles because its host had named enough other places, so a camera is now shown twice as many. Neither was measured by itself.

**A wrong guess:** that mobile last miles were supposed too short. Widening them left the camera in San Juan 6 s at the wrong host, as before, and was taken back.

## No repair after a failover
Seed 101 of `browser-call` failed by one thumbnail, which was sent again 95 ms late. When a lane opens, the host goes back to its first guess of the loss, which is one symbol in fifty.
A symbol that had just been overtaken then came, and was taken off that one. So the camera sent no repair for over a second. Seed 101 was not run again.

## Where it stands
The seeds were chosen before the runs, and every run is here. The last mend is only in the rows that say so.

| | seeds | result |
| --- | --- | --- |
| `browser-call` | 101 to 103 | 102 and 103 held. 101 had that thumbnail, and `recovery_s` 2.3. |
| with the last mend | 107 to 109 | 108 held. 107 had four starved pairs, `recovery_s` 2.5 and `freeze_ms` 2,763. 109 had seven starved pairs, the worst at 93.7%. |
| `browser-small` | 101 to 103 | all held |
| with the last mend | 107 to 109 | all held |
| `browser-small` on real processes, on six cores | 104 to 106 | all held and were valid, with 100, 99.8 and 100% of pairs served |
| `browser-small` | 42 | Serves 92.4%, with 13 starved pairs. Before, it served 93.3%, with six. |
| `chaos --guests` | 17000 to 17299 | No wrong or late frame. One dark guest, for 5.6 s (17124). Five over a cap. 146 broke promise 3 or 4. |
| ten real browsers behind NATs | one run | Each played at least 99.6% with no fault, and lost at most 0.6 s to any. |

So **`browser-call` still holds on only about half of fresh seeds.** The starved pairs that its reports name are all of one mobile camera in each run. They were not traced, and the longer time on the proof may have a part in them.
Nor was 17124 traced. In seed 42 a camera in London falls back on a host with 25 Mbit/s, and its key frames come late in America.
The worst overrun, of 78% in seed 17151, was 67% before these changes. Of about 115 other seeds on the earlier code, three had a dark guest.
