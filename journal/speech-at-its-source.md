# Counting speech at its source

**This is a design, and is not built.** The five known issues on lost speech all stand.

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
