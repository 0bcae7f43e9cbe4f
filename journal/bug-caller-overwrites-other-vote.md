# A caller's vote changed their ballot on an older question

**How it showed.** Two votes were open. The chair closed the second, and a moment later the caller keyed `*7 2` for it. Their ballot on the first became No. Callers were also never told that captions are saved.

**Cause.** The keys fell back to the next open question, with the same prompt as for a new one. Nothing told the bridge of a captioner.

**Fix.** The voice says when a vote is closed. If an older one then takes its place, no vote is taken until that has been said to the end. `guest_past` names the question that was asked last, and the order that names a captioner.

**Tests.** `ACaller.DoesNotVoteOnAnOlderQuestionUnawares`, `ACaller.IsToldOfCaptions`.

**Cost.** Three more prompts.

**Found by** a tester of the clients.
