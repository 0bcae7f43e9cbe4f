# `record` failed whenever any member crashed

**Found by** an earlier round of testing, which listed it as a known issue and did not record whose find it was.

**How it showed.** A listener's node was killed, and a recording that had every word exited 1. Most large calls have such a crash.

**Cause.** A member who falls silent may be talking on beyond a cut, and the recorder had one exit code for that doubt and for a loss.

**Fix.** It has the codes of the other parts of the record: 1 for a loss, and 3 for all that was within reach. The status names who is silent, and a camera that stops with its owner is part of that doubt. A speaker's stream that stops is still a loss.

**What failed.** At first it exited 0 if one muted member alone had been silent and was back, since the node reports what that one has said meanwhile. A tester of this fix had a newcomer come to that member in the cut, talk and leave, and had the member talk and restart. Both gave exit 0 with speech missing, so every silence now gives 3.

**Not taken.** Exit 0 for a muted member who never comes back. Nothing tells that from one who was cut off, unmuted and spoke.

**Tests.** `ARecorderAmongThree.NamesAListener...` and `.IsNotSureEither...`, `WhoFallsSilent.*`, `TheReportOfLosses.KeepsADoubt...`.

**Cost.** One more key in the status, and an exit code that most large calls will have.
