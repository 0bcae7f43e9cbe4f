# An order or a key that was reported as done was lost to kill -9

**How it showed.** A lone chair was killed as `tidemesh chair title` returned, and up to 9 of 20 orders were gone. The same could happen just after `import-key`.

**Cause.** The node answered `done` at once, and wrote on another thread a moment later.

**Fix.** An action's `Answer` waits for the next write of the `MeetingKeeper`, which is begun at once. Answers keep their order. A message may count on other members' disks instead, so that a full disk does not end its owner's chat.
The state of the meeting can now overtake the answer, and the page drops the door that a chair has chosen at the first state after it. So the state is told again after each order's answer.

**Tests.** `Saving.AnActionIsOnTheDiskWhenItIsDone`, `Saving.AnswersKeepTheirOrderAndAStateFollowsAnOrdersAnswer`.

**Cost.** `done` takes a write and a sync longer; the action takes effect as soon as before. With 3 s put into every sync, the stored doors held an answer up beyond its 20 s, so they now give way to it. A `refused` that speaks of the disk does not mean that nothing changed.

**Tried against the fix.** A trace of `host`, `chair new-link` and `leave` showed each file written, synced and renamed, and its folder synced, before the answer. Nothing broke. No power was cut.

**Found by** the outside check of the promises at b8965d0. The review of the record found the loss after `import-key`.
