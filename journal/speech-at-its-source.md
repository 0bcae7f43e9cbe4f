# Counting speech at its source

[docs/protocol.md](../docs/protocol.md#tallies) has the rules, and [docs/usage.md](../docs/usage.md#record-a-meeting) what a user sees.

## The problem

A recording should have every span of every voice, or mark it as unknown. A listener decided that by the absence of bad news, and [each mend](bug-speech-lost-untold.md) had added a guess. Five known issues were left.

Announcements already carry a signed count of frames, as of when a microphone last went on or off. So a frame that was *sent* and lost was found in the end. Three things were missing:

1. **Nothing covered silence.** A source that pauses sends nothing, and so does one that hangs.
2. **Nothing covered a recording's end.** The recorder listened on for 2 or 3 s, and took no news for good news.
3. **Nothing covered those who are muted.** One with no link to the recorder is suspected after 11.6 s, and can unmute meanwhile.

For a while `record` went by the keepers: exit 3 only if a microphone that was on, or a majority of them, fell silent. That made ordinary days quiet, but let two people talk beyond a cut under an exit 0.
It also looked at the keepers once a second. A test that woke three of them as soon as the first was missed then got exit 0, one time in three under the sanitizers. Nothing had been said, but the rule could not know that.

## The designs

Only the last was built.

| design | against |
| --- | --- |
| A frame with no sound, once a second in each pause | With 16 microphones it takes half of a field line. Voices that are held back cannot send it, and nor can anybody who is muted. |
| One such frame when a recording ends | It costs nothing during the call, but has the other two faults, and does nothing for a transcript. |
| Each source announces its count, or writes it in the log | Everybody gets what only the recorder needs. A vote costs each member 376 bytes a voter, so among 600 that is 225 kB at each node for each round. |
| The recorder dials everybody | 600 handshakes, and two strict NATs cannot link. |
| **A flooded question, with answers gathered along the way back** | Tallies are not signed: that would make each six times as long. A node with a changed program can forge those that pass through it. |

A round is cheap enough to run all through a recording, so one mechanism gives the warnings, the transcript's marks and the verdict. Nothing is sent while nobody records or transcribes.

## Choices within it

- **Unknown is a third state.** A span is unknown while its source gives no account of it, and can then become covered, or missed. So a cut that heals with nothing said now exits 0. Skipped frame numbers could not be taken back, and every listener counted them as lost.
- **One who falls silent alone is named, and fails nothing.** A closed lid and a cut are the same bytes. But somebody who is alone beyond a cut is heard by nobody, and all who are still answering show that they are not with them. Two who stop within 2.5 rounds of each other may be together, and so may a host and its guests.
- **Hearsay.** A stranger can come, speak and go beyond a cut, and all who are known then come back with a count of zero. So a node that has missed a round also names the voices that it heard meanwhile.
- **A feed must say goodbye.** Without `-rtpflags send_bye`, ffmpeg 5.1's end and its crash are the same bytes:

  | ffmpeg | packets | its last RTCP |
  | --- | --- | --- |
  | ends, or is killed | 101, 41 | a report of 0 packets, from its start |
  | ends or gets Ctrl-C, with the flag | 101, 42 | a report of as many, and a goodbye |
  | is killed, with the flag | 41 | a report of 0 |

  Old commands still publish. Only a recording that outlasts such a feed now exits 3. We looked for a rule that needs no flag: to take the end of the packets for the end lets a hung program exit 0, and to look whether its port is still taken fails behind a forwarder and for a track that ends before its picture.

  A second reader weighed the port again, since a node does take a client's closed socket for its end: `kill -9` of `publish` exits 0. It was left out. A killed ffmpeg frees its port too, so `MarksItIfThatCrashes…` would have to go. And it would not make the manual's line quiet: that has a picture, and one that stands still for 4 s exits 1, as it did at 374181e1.

  | a feed of 3 s, on real processes, once each | `record` exits |
  | --- | --- |
  | sound with no goodbye, from ffmpeg or GStreamer, and `publish` runs on | 3 |
  | ffmpeg's, and `publish` is stopped as it ends | 0 |
  | sound with a goodbye, from ffmpeg or GStreamer's `rtpsession` | 0 |
  | picture and sound with a goodbye, and `publish` runs on for 7 s | 1 |

  So the manual says to stop `publish` with its feed. The mend would be to turn the camera off at a goodbye, which costs it its place in the line.
- **A frozen page listens to what it missed.** Chromium kept 100 ms of a microphone's sound, so the page could only guess from the words on either side of a hole. It now keeps 10 s, and counts the speech in that. It still sends none that is over 100 ms old.
- **A guest's tally is any message from its page,** since that tells of its own gaps as it wakes. So guests needed no new message.
- **An engine's word is in the captions.** Each line says at which run an engine was listening, and a line with no text marks its start and its end. Wherever a run's last word is that it goes on, and that run is gone, every reader puts `[…]`. That needs no word from the dead node.

## Two who find each other

Two muted members drop out at different times, find only each other, and talk. `record` names both, with the times, and exits 0. If they come back before it ends, their frames count as missed, and it exits 1.

That cannot be mended at the recorder. From two closed lids it gets the same datagrams, which is none, so any rule gives both the same exit code.

| rule | why not |
| --- | --- |
| Exit 3 whenever two are silent at once | Two closed lids in a call of 600 are an ordinary day. |
| The same, unless nobody has spoken here since | It spares only lids that close at the very end, and the two can talk then too. |
| A node that dropped out alone stays mute until it meets somebody who did not | Two people could not talk because a recorder has gone, perhaps for good. A restart would forget the rule. |
| A node says goodbye as its machine goes to sleep, and any other silence fails | Not built. It needs each system's notice of sleep, and a crash or a lost Wi-Fi would then exit 3. |

## Measured

| | |
| --- | --- |
| `bench_tallies_in_a_call scenarios/call-200.toml 7711 1 11`: two recorders among 200, simulated | Four ends waited 0.6 to 0.9 s, with nobody unknown. Every pair was served. |
| the same among 600 | Not measured: the one run was stopped before it had printed anything. |
| `ARecordersNode.AccountsForEveryFrame…`, 300 drawn calls of six | In one, two dropped out 3.3 s apart and found each other. That is the limit above. The draw plays it, and demands that such speakers are named. |

## What went, and what stays

Gone are the node's two tests for a frozen page (`sound/broken_speech`, and a timer), the guest's copy of that timer, `media/stalled_feed`, the probe of a feed's port, `recorder/aftermath`, the keepers' part in a recording, and the counts of speakers who were lost.

`phone/cadence` stays, for callers alone. An exchange can renumber what it passes on, and so hide a fault behind it from any count. It only ever adds a loss.
A line that sends nothing in pauses, not even comfort noise, is unknown if a recording ends in one while the caller is unmuted. RTCP from the exchange would cover that, and is not built.

## Wrong guesses

- A feed first tallied up to 250 ms after its last packet, if one had come since the last tally. A recording that ended just as its sender hung then exited 0. It now tallies only as a packet comes.
