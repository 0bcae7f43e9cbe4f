# Captions

**The problem.** A deaf colleague got nothing from the call. Captions must reach 5,000 people, count only from one person, and be kept.

## How they travel

The first three were judged on paper. The fourth was built in 053d980e, lost lines, and was replaced by [the second](#the-slots-lost-lines).

| option | verdict |
| --- | --- |
| A stream, like speech | The 150 ms deadline would drop words that are still useful a second later, and a latecomer gets nothing. |
| Entries in the history, like chat | Everybody would have the whole transcript. But at 200 bytes a second a captioner's 16 MB are used up in a day of calls, and a year of daily calls is 900,000 signatures for each newcomer to check. |
| Live lines, and batches of them in the history | The text alone fills the quota in about 250 hours. It takes two kinds of entry, and a guest's batch is lost with its tab. |
| Signals in 64 slots, and a file at each node | The log stays at about 13 kB. Its comparisons make up for lost pushes. A new version takes the old one's slot, so corrections cost no code. A transcript is whole only at a node that was there. |

## The slots lost lines

A line's slot was its number modulo 64, and a run's numbers began at the date. So after a restart or a reload, new lines took the slots of recent ones: with twelve lines ever written, three latecomers lacked the ninth.
To begin after the last line held did not help a captioner that came back with an old folder, which writes before it has fetched that (`caption-restart`: over 24 of 61 lost). A node that missed over 64 had a gap, and nothing marked either.
No choice of slots mends that: a store that reuses places cannot be the only copy.

Now only the line in progress is a signal. A finished line is an entry of the history, in a section of its own. The slots, the node's `captions` files and their thread are gone.

| where finished lines could lie | why not |
| --- | --- |
| with the chat | They would use up the captioner's quota for messages, a year of them would keep a newcomer's chat incomplete, and on thin lines they would wait in the queue of raised hands. |
| with the visits | Those are announced and fetched, at 200 ms or more a hop, and an engine has no lines in progress to hide that. The head count waits for that section too. |
| **a third section** | It costs one more comparison every 3 s, so that is made only once a captioner has been named. |

The objections of the first table were real, and are paid: a named captioner has eight times the usual quota, and a new member fetches about 60 MB after a year of daily hours. The visits of 600 people come to as much.
Batches of lines would halve that, and were not tried. A finished line is pushed behind hands and chat, and only announced when it would have to wait.

With every version sent as a finished line, which is the worst case, a node uploads 9.1 and 13.7 kbit/s more among 20 and 80 nodes, where the slots took 9.0 and 12.9 (and 13.6 among 240, which was not run again).

A line names the one before it, since numbers from the date cannot show a gap. A missing end shows only in the fetcher's state, so the transcript is called complete by that.

## Who may add a line

A line counts if the order that it names made its author the captioner, and its dates are at most 5 s after that of the order which ended that. Every node works out the same from what it holds, which a rule of "while the order holds here" could not give a latecomer.
The price is that a changed former captioner can date a line back, as a changed node can a ballot. The alternative, that the chair's order names the last line it holds, would void what an honest captioner wrote beyond a cut.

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
The page repeats a line until its host shows it. A host could die between showing a line and passing it on, so the page offers its last 32 again to a new host that does not show them.

## The last line

A line is saved only once it has ended. *Leave* dropped the open one, and any that had ended in the last 1.2 s, though everybody might have read them. The page now sends them before it leaves.
That fails during a break in the connection, and for more than 16 lines. Those are kept for the next *Join*, and the lobby says so.
A guest who left within a moment of being named still lost the line, in 5 and 12 tries of 14: its page had yet to ask for the captions, and signed under an earlier order. A host now sends them to the captioner unasked.
That cannot be done when a chair replaces the captioner, since a node refuses the line by the time that its page hears of it. The page shows the words instead.

## Subtitles

They are a WebVTT file beside the movie. A track inside a fragmented MP4 must be declared at its start, so every recording would have had one, with a captioner or not.

## Details that the manual leaves out

The captioner's page has a box under the captions. What is in it goes out every 1.2 s, corrections too. A line ends at Enter, which sends it at once, at 100 letters, or after 8 s without a key; Backspace then opens it again. Choosing a speaker names the line that is open.
It bears the name of whoever was last heard when it began, unless another is chosen beside the box. What is typed during a break in the connection is sent afterwards. *Leave*, a reload or closing the tab ends the open line and sends it. The browser keeps the lines that the meeting has yet to show: the lobby says so, and closing the tab during a break asks first. Joining again within ten minutes, in any tab, sends them. After that, for 12 hours, the page shows you their words.
A line that is still open when a chair names another captioner is not saved, and its typist is shown it. So press Enter before you hand over.

If the command is killed, its node writes `[…]`. If it is started again within an hour, the mark says for how long.
If its node dies, sleeps or is cut off, every member's transcript has that mark after its last line, until that run of the node is back. `tidemesh leave` ends the captions with no mark, and so does stopping the node while no other microphone is on.

Pocketsphinx knows only English, and has been tried only on synthetic voices. With two of flite's talking at once, it got 31 of 36 words right, and a guest saw each sentence 1.7 to 2.6 s after its end
(one run: three real nodes and Chromium, on three shared cores).

A line is **in doubt** if a dismissal has undone the order that named its author, or if it was written or said over 5 s after a chair, who lacked it, had replaced or removed the captioner.
Such a line is only in the transcript, after `[Perhaps not by the captioner.]`. One captioner may write 128 MB, which is about 800 hours.

A speaker's name is the captioner's word. An engine's subtitles stand where the words were said, and a typist's where they were typed, as far as the two machines' clocks agree.
Each waits until the one before can have been read. A correction reaches the file however late it comes. A recorder that crashes loses the last 5 s of them.

## Cost

Captions are pushed to a few partners each, so a node's share hardly grows with the meeting. A guest is sent them only while it shows them, or downloads the transcript. A meeting that has never had a captioner pays nothing.
A line takes about 200 bytes on every member's disk, or 160 kB for an hour of speech, and a new member fetches those of all earlier calls.

| nodes | each uploads, while somebody types without a pause |
| --- | --- |
| 20 | 9.1 kbit/s more |
| 80 | 13.7 kbit/s more |

