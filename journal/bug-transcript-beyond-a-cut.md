# Speech beyond a cut was neither captioned nor marked

**Found by** a tester of the connectors.

**How it showed.** Two of five members were cut off for 15 s. A guest there talked for 6 s and left. `transcript` and `caption --engine` exited 0, 4 times of 4, while `record` beside them exited 3.

**Cause.** `Transcriber` trusted its node to say what it had missed of those who come back. Somebody who has gone or restarted brings no such count. It had its own copy of the recorder's rules, which also lacked the one for voices beyond the six loudest.

**Fix.** Both go by `SpeechGaps`. A time in which members were silent gets the mark `[…? 15 s]`, and both commands exit 3 for it. Voices that may be held back get `[… 1 s]`, and exit 1.
Fetching the count of a guest who has gone would be exact, but does nothing for a run that crashed beyond the cut.

**Tests.** `ATranscriber.MarksTheTimeInWhichSomeMembersWereBeyondACut`, `ATranscriber.MarksVoicesThatMayBeHeldBack`, `TheTranscript.IsOnlyAllThatWasWithinReach...`.

**Cost.** A member who crashes or falls asleep leaves such a mark too: from here that looks like a cut.
