# One member's endless announcements held up another's

**How it showed.** Among 60 members, while one kept announcing itself, four nodes each missed that some other member's microphone was on.

**Cause.** Allowances for changes were kept in 512 slots, by a hash of the run. Whoever shared the busy member's slot had none left.

**Fix.** Each run that has changed lately has its own.

**Test.** `HostileMember.ItsEndlessAnnouncementsHoldUp*`.

**Cost.** A few bytes for each such run.

**Found by** a tester of the media fixes, by reading.
