# Captions

**The problem.** A deaf colleague got nothing from the call. Captions must reach 5,000 people, count only from one person, and be kept.

## How they travel

The first three were judged on paper.

| option | verdict |
| --- | --- |
| A stream, like speech | The 150 ms deadline would drop words that are still useful a second later, and a latecomer gets nothing. |
| Entries in the history, like chat | Everybody would have the whole transcript. But at 200 bytes a second a captioner's 16 MB are used up in a day of calls, and a year of daily calls is 900,000 signatures for each newcomer to check. |
| Live lines, and batches of them in the history | The text alone fills the quota in about 250 hours. It takes two kinds of entry, and a guest's batch is lost with its tab. |
| **Signals in 64 slots,** and a file at each node | The log stays at about 13 kB. Its comparisons make up for lost pushes. A new version takes the old one's slot, so corrections cost no code. A transcript is whole only at a node that was there. |

Each line names the order that made its author the captioner, and is read only while that order holds. So a former captioner cannot add to the transcript by
giving a line an early date, which it could if the transcript were worked out from stored entries. The log does not refuse other people's lines: it keeps kinds that it does not know from anybody, so that would keep nothing out.

## How often a typist's line is sent

The first guess was every 600 ms, about a word. That cost each node 17.6, 23.2 and 22.5 kbit/s among 20, 80 and 240 nodes: flat, but more than the 16 kbit/s that a thin line gives to the whole log.
Twenty nodes with uplinks of 400 kbit/s, after 30 s of typing, in virtual time with no delay, one run each:

| sent every | others' captions are passed on | a raised hand reaches all in | the next caption in | more upload, on ample lines |
| --- | --- | --- | --- | --- |
| 600 ms | with hands and chat | 6.6 s | over 10 s | 18 kbit/s |
| 600 ms | after them, and not if they would wait | 0.7 s | 4.5 s | 18 kbit/s |
| 1,200 ms | with hands and chat | under 20 ms | 0.16 s | 9 kbit/s |
| **1,200 ms** | **after them** | under 20 ms | 0.12 s | 9 kbit/s |

Both are kept: the second guards against a program that sends faster than the page.

## The engine's pipe

One long stream of the mix into one process was the first thought. Its output would not say who spoke or when, two voices at once would spoil each other, and whisper.cpp's own program reads whole files.
So each voice is cut at its pauses, and the command runs once for each piece. The name and the time are then exact, and a crash costs one utterance. The price is loading the model each time, and no words until the utterance has ended.
Pocketsphinx takes 1.1 to 1.3 s for a sentence of seven words, loading included. It gets flite's "we need clean water for the children" right through a guest's browser and Opus.
Named in the middle of that sentence, it heard "aldrin". whisper.cpp 1.8.3 was installed, but no model for it was to be had.

## A host that dies

A guest typed twelve numbered lines, and its host was killed after the fourth. Another member's transcript had all twelve, once each and in order (one run, real processes).
The page repeats a line until its host shows it. A host that dies between showing a line and passing it on would still lose it.

## Subtitles

They are a WebVTT file beside the movie. A track inside a fragmented MP4 must be declared at its start, so every recording would have had one, with a captioner or not.
