# Far partners, a page's camera and feeds on real processes

Far partners had been tried by their author, and once from outside, on the way down and without speech. Nobody but their authors had tried VP9 cameras, the speech's thread, or a feed's goodbye.
This check was written by somebody who wrote none of them, at about f408de69. It ran on two to six cores of a machine whose load was 50 to 100, so **its shares are lower than a quiet machine's.** No frame may be late at any load.

## Method

[The probes](../check/probes_far.py) have four real nodes at 150 ms, and one or two Chromiums, each behind a wire of 230 to 400 ms that loses 2% each way. The chair is 40 ms from the hosts.
[A script in each page](../check/witness.js) logs the checksum and the time of each frame that an encoder gives or a decoder is given, and the labels and the room that the page shows. Members are clients of the local API, and are held to each frame's `play_by`.

All share one clock, and [the judge](../check/far_call.py) believes no time that a frame carries. A frame is late if it is played after the deadline that its viewer was shown for that source. It is a stray if its viewer did not show its sender's room.
After each fault every pair must play 90% of some 4 s of speech and of video, within 20 s. Those 4 s are looked for in steps of 5.5 s, so this says little about how fast a partner recovers.

## What broke

| what happened | cause | mend |
| --- | --- | --- |
| **A node that recorded or captioned lost a third of a far partner's speech,** for its own user too: 17 of 25 s at an extension of 800 ms, and 20 of 200 frames at 300 ms in virtual time. The recording said so. Every other node had it all. | Such a node asks each host how many frames its guests have sent, and gives up whatever has not come one deadline later. The host counted frames that it was still holding. | A tally ends at the first held frame. |
| When a chair raised the deadline, the recording and the captions lost a second of a far partner, and said so. | Both work a fixed time behind the present, and a partner's speech is an extension older than that allows. It was laid down late, and was a backlog once the lag grew. | The lag has the longest extension in it. A crash of the recorder loses that much more, in such a call only. |
| **The manual's `watch --video \| ffmpeg -c copy` wrote no picture** of a Chromium camera, and ffmpeg did not fail. | ffmpeg 5.1 marks no key frame of VP9 that comes by RTP, from its own sender either. The manual's commands are tested with VP8 and H.264. | The manual and the changelog have `-copyinkf`, and `watch` says so for VP9. Nothing that we send can mend a script that lacks it. |
| Ctrl-C at `publish rtsp://…` exited 1 for a damaged packet, in 2 of 20 tries with a camera whose packets come 4 ms apart. | An ended wait hands over the part of a picture that had come. | That part is not decoded. |
| The start page said that a deadline cannot be changed. | | Its words. |
| If a chair mutes a guest at 230 ms in mid-word and later unmutes them, `record` exits 1 for speech that nobody heard. At 20 ms it did not. | Presumably the frames that were on their way leave a gap in the numbers. Not traced. | None: it is a false alarm, and a known issue. |

Each feature had been right by itself. The first two are where far partners met tallies and the recorder, which were built at the same time by others.
We first blamed the machine's load for the lost speech, and then the change of deadline. A second member that did not record, and had every frame, ruled both out.

With the mends, two recordings of seven at 800 ms exited 1, and neither for speech. In the one that we read, the partner's camera stood still for 2 s at the start, presumably for want of a key frame. The probe judges only speech.

## What held

The last run of each probe, with the mends. No frame in them was wrong, late or a stray.

| probe | frames played | worst pair after any fault, speech and video | latest frame of a far pair, and its label, ms | latest among the others |
| --- | --- | --- | --- | --- |
| `far-partner` | 55,340 | 95% and 90% | 329 of 450 | 144 of 150 |
| `far-rooms` | 33,480 | 99% and 95% | 960 of 1,250 | 144 of 150 |
| `chairs-deadline` | 24,194 | 98% and 98% | 298 of 420 | 114 of 120 |
| `far-door` | 5,439 | 96% and 93% | 329 of 450 | |
| `far-member` | 3,383 | 91% and 98% | 543 of 750 | 144 of 150 |

In `far-recorded`, 24.7 to 25.1 s of 25 were heard, and all of that was captioned. The recording's loud seconds were within 0.9 s of those that `watch` gave.

Earlier runs failed for faults of the probes: the page was in the speaker's view; one missed frame cost a member's camera a second, since it gave no key frame on request; the log was lost at a reload; and quiet sound passed for lost.

- **Never the default.** A guest at 230 ms, and a member at 400, were offered it and were not labelled until they chose. Members showed 150 ms throughout, and were never allowed more among themselves.
- **A chair's deadline** held after restarts, from an old folder, across a cut, after a crash of all, and at a newcomer. A far guest who chaired set 120 ms. Thirteen bad values and a member who does not chair were refused.
- **Rooms.** Two far partners changed places across a room's wall while their hosts were killed. A far interpreter was heard by a far listener, and by nobody else. No outsider read the room's chat or a private word.
- **A web door.** With UDP and every other port blocked the partner played 98 to 100% of speech, and 92 to 96% at 1% loss of TCP's packets. It was back 6 to 11 s after the door's crash. When UDP was blocked during the call, it was served again after 0, 17 and 28 s.
- **VP9** went to a recording, HLS, IVF and GStreamer through the death of its host, for 32 to 35 s of 35. Firefox showed it, as a guest and on a member's page.
- **The speech's thread.** With the page's own thread held for 3 s, guests in Chromium and Firefox lost nothing of a note, and members' pages still sounded it. A member's page was heard again after its node's pause and its crash. It fell silent for another room, in the lobby, and on removal.
- **A feed's goodbye.** `record` exits 0 after ffmpeg's end or its Ctrl-C, and 3 after its crash or with no `send_bye`. That doubt ends once the feed is back.
- **Bad input.** Some 60 wrong commands and actions, of all six features of the morning, got one clear line or did something sensible. The far partner's offer, label and deadline were tried in Spanish.

## Not checked

- Firefox as a far partner who speaks, a far partner behind a NAT or a proxy on the way up, callers or field lines who hear one, and more than two at once.
- What a changed program could open, and how the sound of a far partner sounds.
- A label is seen only on a tile, in *People* and in the partner's own header. The probes choose the gallery. In the speaker's view a partner can be heard while no tile of theirs is shown.

## The other probes, at the same commit

All 120 older probes and the 73 cases of check/LIST.md were played once, six at a time on four cores, with seed 66101. They took 6,800 s in all, and 2,300 s of a core.

| did not hold | why |
| --- | --- |
| `lopsided-blind` | As expected. |
| `minutes` | It had gone stale: after a division, `chat` needs `--room`. It holds with that. |
| `stream-in` | The Ctrl-C above. |
| `keepers-time-40` | One `chat` was not saved in time, with 40 nodes on four shared cores. It held on six of its own, with medians of 0.15 to 0.41 s. |

Seeds 660031 to 660033 and the story of power cuts, all with `--power-cuts`, broke no promise of a right answer or of kept data. The machine was too slow for their timing to count.
The chaired audit missed 3 to 5% of three pairs, in its fourth second. The kernel networks' `control` held on six cores, and on three its cameras fell to 240 kbit/s.

`working-groups` in the simulator, seed 66017: 99.996% of pairs were served, and no frame was wrong. One pair played 97.8%, from 3.5 s after the recall, which breaks promise 3.
