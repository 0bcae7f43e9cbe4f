# Subtitles piled up, flashed by, or kept words that were never saved

**How it showed.** After the recorder was paused for 21 s, that time's seven subtitles stood at its end. The first piece of a long caption showed for 0.25 s in an MP4. A line that was open during a cut of 35 s stayed as "Send 15", where the transcript had "Send 1500 litres". A line that was open at a change of captioner stayed too, and so did one that was corrected after 15 s, or struck by a chair.

**Cause.** A notice was dated when it was read. Cues overlapped, and an MP4 cuts each at the next. The file was only appended to, so a timer decided that a line was final.

**Fix.** A notice is dated by the node's own date, within the time in which it can have been sent. A cue waits until the one before has had 40 ms a letter. The whole file is written anew after a change, at most each 5 s. An open line is written only at the end, and only if its captioner still is one.

**What failed.** The first fix took an empty socket for the end of the backlog, and five of eleven subtitles still moved: the node had yet to refill it. Now only the answer to a question from after the pause ends it.

**Tests.** `TheSubtitles.*`. The first of them was rewritten for the whole file, with the same cues.

**Cost.** About 100 kB written each 5 s after an hour of speech. A crash now loses 5 s of subtitles, where it lost 15 to 30.

**Still open.** The recorder leaves out the lines of a captioner whom the state lists as `hidden`. But that lists only those who have written in the chat, so the struck lines of any other stay in the file.

**Found by** testers of the connectors and of the clients, and one who played a coordinator.
