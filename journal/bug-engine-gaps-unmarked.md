# Speech that never reached the engine left no mark in the transcript

**How it showed.** The captioning program or its node was paused, or a node was cut off, for 12 s. Six utterances were missing, with no mark or warning. Ctrl-C dropped what the engine still had. By reading, so did a node that was catching up, and an utterance was cut to four lines in silence. Typed lines in Latin-1 lost their accents.

**Cause.** The program ignored missed frames and refusals, read no status, and skipped the time that it had been paused for.

**Fix.** `Transcriber` goes on only as far as it has read, so its own pause loses nothing. It shares `Breaks` and `MissedSpeech` with the recorder, and writes a caption such as `[… 12 s]` for each loss. It sends a line again after a refusal that will pass. Ctrl-C finishes the work, and a second one marks it as missing. The command fails if anything was lost, and so does `transcript` for any such mark. Bytes that are not UTF-8 are read as Windows-1252.

**Tests.** `ATranscriber.*`, `ATypedLine.*`.

**Cost.** Ctrl-C takes as long as the engine is behind. A member who falls silent gives only a warning, unless some of their speech is known to be missed: in a large call a mark for each would fill the captions.

**Found by** testers of the connectors and of the clients.

## The engine's node crashed or was restarted

**Found by** a tester of the clients, 3 times of 3. The node was back after 3 s, the engine was not, and a typist took over 40 s later. The transcript had no mark, and exited 0.

**Cause.** Only a new engine read the file that a dead one leaves.

**Fix.** A node reads it too as it starts, and writes the mark once it sees that the call has gone on: somebody who was in it is still in, with a microphone on.

**What failed.** At first anybody's presence was enough, or a visit that had lasted a minute longer. A tester of the fix showed that a chair and a captioner who came back for the record then spoilt a whole transcript for good.

**Tests.** `AnEngine.OrByItsNodeIfThatIsBackInTheCall`, `ThatEndsWithTheCallLeavesNoMark`, `NorIfOthersAreThereAfterTheCall`.

**Left.** Only the captioner can sign a line. So there is no mark if a chair names another before that node is back, or if it is back only after the call or an hour: `known.engine-replaced-while-down`.
