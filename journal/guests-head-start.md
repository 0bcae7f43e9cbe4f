# A head start for guests' key frames, and why guests were dark

**Decision:** a host passes a guest's large frame on while it is still coming up. A camera's standby times its line as a host does. Routes believe no quote that rests on no frame. Five causes of dark guests are mended, and a tail remains.
All runs are simulated, once each. With a throwaway patch we timed every frame, and logged every dial, probe and change of upstream.

## The head start
A key frame of 8.5 kB reached its host 55 to 60 ms after it left a line of 2.6 Mbit/s. Its copies then held the host's uplink for 20 ms more. Now the two overlap, and other towns have it at about 85 ms, not 100.
The price is that symbols leave before the signature is checked. So the last one is kept back, and no frame is taken that disagrees with those that have left. No viewer can then assemble a forgery, and nobody is blamed.

This is `browser-call` cut to 288 people and 42 s, with only six cameras, all on mobile lines of 2 to 4 Mbit/s.

| pairs served, % | seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| without | 98.7 | 90.2 | 98.7 | 90.5 | 95.9 |
| with it, but planned as one burst, and so through relays (dropped) | 98.4 | 94.2 | | | |
| **with it** | 97.9 | 95.6 | 98.4 | 95.9 | 98.1 |
| and with no advert of age zero, see below | 96.2 | 96.5 | 99.7 | 95.2 | 97.6 |

Seed 1 got worse. There whole towns took one camera from another town's gateway. That scenario still breaks promise 3 on most seeds.

## The browser call
At cea024c3, seeds 301 to 310 held but for 302, 303 and 305. Key frames were the cause of none of the three.

| seen in | cause | mend | by itself |
| --- | --- | --- | --- |
| 303, 305, 307 | A camera stayed in the wrong town for a minute. Dead dials had held its lines while its host named each place once. | Those hold no line, and the search begins again when a camera starts. | not measured |
| 302, 314 | A host that a failure had crowded gave tiles back only 2 s after it last took one. | They return once its share has grown by a quarter. A guest who is losing tiles is told of six neighbours, not three. | not measured |
| 311 | One in twenty guests at 35 to 45 ms never passed the probe, since only those beyond got a heavier load. | They get it after six rounds. | not measured |
| the cut call | A new gateway advertised an age of zero, and drew a town to a member on a mobile line for a second. | It quotes the other size's age. | Moves to such members, on two seeds: 36 in the first 22 s, then 2 in all 42. |
| 314 | Two hosts in Miami took a Miami guest's new stream from Seattle, which was quoted at 3 ms. | No quote of a guest's stream beats the way from its host. | not measured |
| 303 | One thumbnail was lost on the way up, in the 2 s after the grace. | None. We reckon that it fails about one call in a hundred. | |

On the final code, 331 and 332 held. 333 kept every promise, but had `switch_s` 1.24, which was not traced. 334 had three starved pairs, the worst at 97.6%, two of them of a mobile camera. So these runs do not show that more seeds hold than before. `browser-small` held on 341 to 343.
Part of the way there, 312, 313, 315 to 317 and 321 to 323 held, and 311 and 314 did not. We did not undo 5efbe319, which no trace pointed to, nor play `surge-2000`.

## Standbys that never saw a level line
A standby has five pongs a second, and on 3 Mbit/s many of them meet the camera's own queue. It now sends a camera's guest a small message every 23 ms, until the floor is level or for 32 s. The rule for a level floor is the same.

| the scenario of `OnMobileNetworksAreSeenThroughFarStandbys`, seeds 1 to 12 | mean served | seeds at 96% or more |
| --- | --- | --- |
| cea024c3 | 93.7% | 3 |
| all the other mends | 94.2% | 5 |
| and spares for a frame that is too late only for a host's furthest guest (committed, and reverted) | 93.9% | 3 |
| **the standby's timing** | 98.6% | 11 |
| with those spares too | 98.6% | 11 |

**Wrong guesses,** each of which changed no figure there: that paths should allow 25 ms more for a guest's key frames, and that those went through relays too far away.

## Dark guests
| seeds of `chaos --guests` | cause | mend |
| --- | --- | --- |
| 21146, 22082 | Overtaking passed for 15% loss on a line that lost nothing. The limit then fell under the only camera, and could not grow while nothing was sent. | The sender learns how long to wait for an overtaken packet. A limit grows while nothing fits it. |
| 22056 | TCP's window was full, so only stale frames left, and nothing counted as lost. | What expires behind TCP is lost, so tiles are shed. A probe that chokes a line rests for 2 s. |
| 21061, 22117 | Host and standby restarted together, and the guest held their dead lines for 5 s. | It dials the standby anew after 1.7 s. Both seeds are still dark, see below. |
| 22071 | A guest at a useless host tried two far doors a second. | Slow dials hold no line then. |
| 21090 | The lab's own fault: a restarted browser dialled by TCP from its old port. | It takes fresh ones. |

Before, 6 of the 150 seeds from 22000 left a guest dark. With only this table's mends, 9 of the 200 from 22150 did, seven of which had before too. On the final code, 2 of 300 from 24000 did. Those are different seeds, so part of that fall may be luck.

What is left, of those that we traced:
- TCP under loss from over 100 ms away cannot carry a probe (21022, 22162).
- The hosts have lost their state folders, and serve nobody until they have caught up (21035, 21061).
- A guest's only line is to a node that has restarted (22117).
- Every door of the link is 250 ms or more away, and the handshakes take the 5 s (22170, 22241).
- There is 20 ms of jitter, or the hosts' downlinks have collapsed (22147, 22179, 22217, 22237).

Seed 22326 could have played a guest's frame 0.9 ms late, before these changes and after, just as that guest's last mile shrank. It is not mended. Thin guests' overruns were not looked at.

## A guest's file
`quick/file` took 41 s on its own seed after these changes, and 23 before. We took the cause to be one lost packet, which holds up every grant for two rounds and so passes for a queue. A queue must now show in a third.
Seeds 1 to 12 then took 15 to 24 s, but for seed 9, which took 39 and had not finished at all before.
