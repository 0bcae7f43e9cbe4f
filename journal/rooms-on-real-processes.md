# Rooms, minutes and streams on real processes

Working groups, interpreters, private words, minutes and streams had been tried only by their authors. This check was written from the manual alone, on three to seven real nodes, with Chromium as guest, member and field line, and a SIP caller.
It ran on four cores of a machine whose load was 30 to 90, so the meetings had a deadline of 1 s. **It says who gets what, and little about timing.** The programs were those of about f647f869.

## Method

Every member of [the probes](../check/probes_rooms.py) sends speech and video, and watches everybody. Each frame carries the room and the audience that its sender's state showed when it was sent. A frame is a stray if its receiver's own state did not show that audience within a second of its coming. After each move, each must get exactly its own room, from 3 s on: silence does not pass.
For text we wrote a marked phrase, and looked for it in `chat`, `chat --saved`, `minutes`, `transcript`, `whisper` and `chair show` at every outsider, and in their folders and logs. In a page we counted what went into its audio decoder, with a different frame for each speaker.

## What broke

Each has a case in the group `rooms` of [check/cases](../check/cases/README.md), which failed with its trigger and passed without it.
Each case and its control has since passed once, that of `chat` with the new `--room`: [without it the leak remains](audiences.md#why-nobody-is-heard-in-a-room-that-they-have-left). The probes of rooms passed again, with a fifth storm.

| case | what happened |
| --- | --- |
| `room-speech-captioned` | A speech engine in a room goes on transcribing. Its captions are refused there, but the one that it finishes after a recall goes into everybody's transcript, with the speaker's name. |
| `room-line-sent-again` | A typist's page says that a line in a room was refused, keeps it, and sends it to everybody after the recall. |
| `room-chat-goes-to-all` | `tidemesh chat`, typed in a room at a frozen node, went to the whole meeting if a recall came first, and said only `sent`. So it did after a restart. The case uses `--room`, which was made for this. |
| `room-listener-unseen` | A client that enters a room and then says `leave` drops off the room's list, and still gets every frame 20 s later. A chair can so listen unseen. One that says `leave` first gets nothing. The page's *Leave* stops its sound. |
| `private-word-on-disk` | Chromium writes what stands in a text box to its session file, so a private word that took 12 s to write was on the disk after the browser had quit. |
| `room-fails-recording` | When somebody with a camera goes to a room, a recording or a stream of the main room exits 1, and says that their camera stood still. With speech alone it exits 0. |

We had expected leaks in the keys, across cuts and restarts, and found none. **The first three are one mistake:** the audience was looked up when text was written to the record, and not when it was spoken or typed. Whatever queues text has to carry its audience along, as frames do.

Smaller things, with no case, and not tried again:

- The empty chat of a room says that everybody in the meeting can read it.
- A room's draft, or its message that a recall has caused to be refused, stays in the box, which now writes to everybody. It takes one more Enter.
- A chair who is dismissed during a visit is back in that room when appointed again.
- `minutes` at a node that waits or was removed exits 1, and asks whether the node is paused. In the waiting room that took 15 s.
- Somebody who crashed 12 s ago is *still in* in whole minutes, with those seconds in an unmarked total. `attendance` has the same delay.
- A guest who left a room at a cut-off host, and turned the microphone on, found it off at the next host.
- A wrong SRT passphrase makes libsrt print four lines of its own. They hold no secret.

## What held

- **Moves.** Dividing, visiting, speaking to all, dividing again and recalling, for members. One guest's move took 2.2 s, the test's own polling included.
- **Leaving.** In a cut followed by a crash, from an old folder, and for a guest whose host was cut off and died. Four storms (seeds 1 to 4) of 36 moves among 12 kills, pauses and cuts had no stray frame.
- **A recall during a break** turned off the microphone of a guest (host killed, paused or cut off, and with a reload), of a member's page (killed or paused), and of a caller (node killed). Nobody outside heard a frame.
- **Hosts.** A host's `watch`, `record`, API and reads had nothing of its guest's or caller's room. Nor had a second guest, a caller or a field line in the main room when their host was in a room, or listened to an interpreter.
- **A room's chat** outlasted a crash of every node. It stayed closed to a relay, a latecomer, a later visitor, a removed member, and one who was assigned but away.
- **Private words** to a paused, cut-off or dead node, a frozen browser and a caller were all *not delivered*. A dismissed or later chair read none.
- **Minutes.** Markup stayed text in names, title, chat, votes, captions and a file's name. A call over midnight fell on the right day in three time zones, and its totals matched the attendance.
- **Streams.** RTMP and SRT in, RTMP and HLS out. A dead or stalled source or server gave exit 1; a stalled server took 24 s, at 360 lines. No key was shown for 17 failing commands.
- About 70 bad commands and actions got a clear error, or did something sensible.

## Not checked

- Whether a changed program could open what it relays: we saw only what the product gives out. Nor pods, web doors, NATs, loss or power cuts together with rooms.
- More than two rooms or seven nodes, a message sealed in several parts, division by region, two chairs whose orders cross, and P183.
- Pictures in a page, the floor's level under an interpreter, Spanish pages, and Firefox.
- The page's download of the minutes, its *Live* notice and the callers' notice, RTSP that works, RTMPS, and P191.

## A second check: pods, NATs, Firefox and streams in

At b0bc1c82, by somebody who wrote none of it, on four cores of a machine whose load was 40 to 80. Again it says who gets what, and little about timing. **Nothing leaked.**

`web/isolated bench/rooms_in_pods.ts` has five guests, each behind a NAT at 2% loss: two laptops, a phone, Firefox in Spanish, and one behind a symmetric NAT. Four of them are one pod, on both sides of a room's wall.
Each played just its own room's camera and voice: when divided, when two changed places, when their host was killed, under an interpreter, and when a relay's tab was closed. No outsider's page or node showed the room's chat or a private word.
It ran to its end once; six earlier runs stopped at faults of the script. It sees what a page decodes, and not what a changed one could.

`stream-in` and `stream-and-rooms` held once each: RTSP with a password, by TCP and by UDP; a camera that stalls, spoils its pictures or dies; SRT after a wrong passphrase; a browser's request at RTMP's port; and HLS of the main room beside HLS of a working group. The camera is our own stand-in, and only sound was judged.

| small finding | mend |
| --- | --- |
| `minutes` at a node that is kept out waited 15 s, and blamed a pause. | It says at once that the node is not in the meeting. |
| A dismissed chair's visit began again with the next appointment. | A dismissal or an appointment that would change somebody's room also assigns them to the main room. The other way was to name the term in each choice, which changes a format that guests sign too. |
| Somebody who has just crashed is *still in*, with an unmarked total. | No node knows better yet, so every total that still runs is marked `≈`. |
| A guest who chairs had no minutes. | [Its host makes them](minutes.md#a-guests-minutes). |

### Pods' consent

Five Chromium guests behind NATs, with one slight camera and a deadline of 400 ms, in one run. A guest passed on no copy while its camera or *Audio only* was on, nor did a touch screen that asked for the desktop's site.
Consent outlasted a reload. A guest in the waiting room, who had consented, made no link. When a relay was frozen, or its tab closed, the others played every frame of the next 2 s.
**The 720p camera among fourteen guests was not played again:** the machine was never quiet enough for its figure to mean anything.

### Far partners

Chromium at 230 ms and Firefox at 300 ms, behind NATs at 2% loss, beside a near guest, in one run. No picture was wrong or later than its label: when the host was killed or paused, when one path grew to 1 s, after a reload, and under a chair's deadlines of 400 and 100 ms.
They played 93 to 100% once settled, and 80% of the 4 s in which their host died. The near guest kept the meeting's deadline. Only the way down was judged, and no speech.
Before it chose, the guest at 230 ms played 97% of a camera while its page said *Too far away*.

### Wide datagrams

`shrinking-mtu` held, with six real nodes and three cameras at 1% loss. Two members' paths narrowed in silence to 1,471, 1,400 and 1,280 bytes, and widened again. Then the kernel's own routes did, down to 1,000.
The worst pair played 90% of the first 2 s, and every pair all of the next 4 s. IPv6 and routers that answer by ICMP were not tried.

### Our DTLS records, as read by a reviewer

| asked | found |
| --- | --- |
| Can a nonce repeat? | Ours is the epoch and a counter that aborts before it wraps, under a key for each direction. No session is resumed or renegotiated, and the layer cannot be copied. OpenSSL seals its own few records under the same key, and would have to repeat its last 32 times to reach our first number. That was not tried. |
| Can a record be replayed? | The window moves only after the tag has been checked. The type, the version and the number are all under the tag. |
| Other epochs? | Only the first is opened, and an alert in the clear ends nothing. |
| Other versions? | **Only the lowest was set.** With a library that has DTLS 1.3 a browser would choose that, and the node would abort on its keys. The highest is now set too. |

Keys are never renewed. At 5 Mbit/s a guest reaches TLS 1.3's cautious limit for one key after a week on one connection.
