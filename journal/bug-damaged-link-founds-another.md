# With a damaged link file, `host` founded another meeting

**How it showed.** One byte of a hosted meeting's `.link` was damaged, and it was not the node's latest meeting. `host --title Daily` silently began another of that name, with an open door.

**Cause.** A link that could not be parsed counted as no meeting. Only one that could not be read stopped `host`.

**Fix.** A damaged link of a meeting that was hosted here stops it too, with a line that says how to get back: `join` with any member's invitation finds the key and the log again. If `host` has another meeting to go back to, it warns.

**Test.** `StateFolder.FoundsNoOtherMeetingBecauseTheLinkOfAHostedOneIsDamaged`.

**Cost.** Such a folder needs `--new` to start a meeting.

**Not taken.** Making the link again from the organiser's key. The key does not hold the deadline or the doors.

**Found by** a tester of the operator's tools.
