# A node that was cut off printed its chat as if it were whole

**How it showed.** One member was cut off from all. Another's message was *Sent*. For 31 s `tidemesh chat` at the first lacked it, exited 0 and gave no warning.

**Cause.** The warning went by who was listed, and those beyond a cut stay listed for a while.

**Fix.** A node that lists others and has no link to any calls its chat and its attendance incomplete. The commands then wait, and exit 1.

**Tests.** `Doors.ANodeThatListsOthersAndReachesNoneDoesNotCallItsRecordWhole`.

**Cost.** After all others have crashed, those commands exit 1 until they have been given up: half a minute, or 85 s for a speaker.

**Limits.** A node that still reaches somebody knows only what its side has. A cut is noticed only once the links have gone down, which takes a few seconds.

A tester of the fix found that it missed a laptop that wakes with no network. The check now comes first. `Doors.NorDoesOneThatWakesWithNoNetwork`

**Found by** a tester of the record's fixes, with real processes.
