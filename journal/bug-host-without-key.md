# Without its key's file, `host` founded another meeting of the same name

**How it showed.** The organiser's key was moved off the laptop. `tidemesh host --title Daily` then started a second meeting called Daily.

**Cause.** Only that file showed that a meeting had been hosted here.

**Fix.** `meeting-ID.hosted` shows it too. And `--title` goes back to any meeting of that name that the node has been in.

**Tests.** `StandingMeeting.HostGoesBackToItWithoutItsKey`.

**Cost.** One more file. To found a meeting with the name of one that was joined takes `--new`.

**Found by** a tester of the operator's tools, with real processes.
