# Counting speech at its source

**Only the part for speech engines is built:** see [the end](#what-is-built). The known issues on feeds, frozen pages and callers all stand.

**The problem.** A recording should have every span of every voice, or mark it as unknown. Today a listener decides that by the absence of bad news, and [each mend](bug-speech-lost-untold.md) has added a guess.

## What there is

A member's announcement, and a host's word on a guest, already carry a signed count of speech frames, as of when the microphone last went on or off (`node/unheard_speech`). So a frame that was *sent* and lost is always found in the end. Two things are missing:

1. **Nothing covers silence.** A source that pauses sends nothing, and so does one that hangs. The guesses that tell them apart are `media/cadence`, `media/stalled_feed`, the probe of a feed's port, and the node's two tests for a frozen page.
2. **Nothing covers a recording's end.** `recorder/aftermath` listens on for 2 or 3 s, and takes no news for good news.

## The design

- A **tally** is a source's signed word: *my capture has run without a hole from A to B, and I have sent N frames.* It is a speech frame with no sound, sent once a second in a pause, and only while somebody records or transcribes. Whoever has the microphone makes it: the page, `publish` or the bridge. A node only signs it.
- A last tally ends the stream. Mute, *Leave* and a hang-up each send one.
- A recorder keeps one list of covered spans for each microphone that was on. What is not covered at its end is unknown. It stops as soon as each has been covered past that end, so an ordinary recording needs no fixed wait.
- A speech engine's node writes the same word into the captions, so that a transcript has a hole wherever no engine says that it listened.

That would end `known.freeze-before-any-frame` and `known.engine-replaced-while-down`, and delete the guesses of both kinds for pages.

## What stands in the way

**A feed gives no end unless it is asked to.** ffmpeg 5.1 sent 2 s of Opus to a port of our own, one run each:

| ffmpeg | packets | its last RTCP |
| --- | --- | --- |
| ends, as the docs run it | 101 | a report of 0 packets, from its start |
| is killed | 41 | the same |
| ends, with `-rtpflags send_bye` | 101 | a report of 101, and a goodbye |
| gets Ctrl-C, with that flag | 42 | a report of 42, and a goodbye |
| is killed, with that flag | 41 | a report of 0 |

With the flag, the count and the end are exact. Without it an end and a crash are the same bytes. So the rule *no end, no whole* makes every command in today's docs end a recording with exit 3, until its user adds the flag. That is a break with an upgrade step, and we think it is worth making, but only together with the rest. A goodbye also covers a sound track that ended before its picture only afterwards, so a span must be able to go from unknown to covered. Today's gaps are skipped frame numbers, which cannot.

**With over 16 microphones on,** only six voices are carried. The others' tallies would have to go with the speech levels, which are gossiped.

**A caller's line that sends nothing in pauses** has no count either, since the bridge has no RTCP. Its pauses would all be unknown, so it needs RTCP first.

**Order of work.** Spans in `media/speech_gaps` first, with tallies from members' pages. Then guests, which sign their own. Then RTCP for feeds and callers, from one parser. Delete each guess with the step that replaces it.

## What is built

**An engine's word is in the captions.** Each line says at which run an engine was listening, and a line with no text marks its start and its end. Wherever a run's last word is that it goes on, and that run is gone, every reader puts `[…]`.
That needs no word from the dead node, so it ends `known.engine-replaced-while-down`. It deleted the file that the engine renewed each second, and the guess at whether the call had gone on.
A kind of entry for it would have had no place among the lines. A mark written ahead, and hidden while its node lives, would stand at the start of the hole's call and not at the hole.

**The call is where the keepers are.** `record` exited 3 for anybody who fell silent, so on two of two days with closed lids. A member with no microphone on now only gets named, unless a majority of the keepers is out of touch too.
That gives something up: people who unmute beyond a cut, on the side with no majority, are not in a recording that exits 0. Their chat is not in a whole answer either. If they come back, their count of frames still fails it.

**Feeds were left alone.** We looked for a rule in which the node's RTP input is the source that counts, so that today's ffmpeg commands need no flag.

| rule | what it breaks |
| --- | --- |
| The end of the packets is the end of the speech. | A program that hangs exits 0, where it now exits 1. |
| Any jump in timestamps is a hole. | A sender that leaves pauses out fails every recording. Its numbers run on, just like those of a live capture that has stalled. |
| No goodbye, no whole. | Every command in the docs. |

Each is a guess too, and a worse one than `media/cadence`. The way out is for `publish` to read the file or the address itself, since it then knows an end from an error.

**A cheaper tally than the one above** needs no new message, and is not built. A recorder's signal goes off at its end. Each source could answer that with one frame of silence, once its page has next shown life, and the recorder would wait for that frame from each open microphone.
That costs nothing during the call, where one a second from 16 microphones would take half of a field line. Guests' pages must learn it too, or every recording with a guest would exit 3.
