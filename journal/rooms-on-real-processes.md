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
