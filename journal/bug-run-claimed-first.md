# A member that claimed a newcomer's run first hid the newcomer

**How it showed.** A member learnt a newcomer's run from its first greeting, and announced a made-up node with that run. A node that heard this first refused the newcomer, a minute later too.

**Cause.** A run was 31 bits that anybody could claim, and each node left it with the first claim that it heard.

**Fix.** The program earns its run (`src/mesh/earned_run.h`): it searches for a number whose hash, with its key and the meeting, has 16 zeros, and the next 31 bits are the run.
The announcement carries that number. An earned run counts as newer than any version of one that is only claimed, so rumours and digests bring it everywhere, and it replaces the claim, a guest's too.
To earn one given run takes 2^47 hashes, which is a year of one of our cores. The work is good for one meeting.

**Tests.** `ClaimedRuns.ANewcomerIsListedThoughAClaimToItsRunCameFirst`, `.ANewcomerIsSeenAndHeardWhateverWasClaimedOfItsRunBeforehand`.

**Cost.** A start takes 16 ms longer on average, and at most 84 ms in 100 tries. An announcement is 8 bytes longer, and earlier programs refuse it. Media records and rumours are as long as they were.
Simulated nodes still draw their runs, to spare that work, so the lab does not count those 8 bytes.

**What remains.** Graphics cards could make a table of a meeting's runs, and between two earned claims the first still wins. Only a longer tag in every record would end that.

**Guests** could still be hidden so. A host opens hundreds of connections a second, before it knows their keys, and cannot do the work for each.
Now a host owns the 4,096 runs that begin with the same 19 bits as its own earned run (`src/mesh/guest_run.h`), and draws its guests' runs from those. Such a pass beats any other, and any node that has not earned that run, whichever is heard first.
It avoids the runs of its last 2,048 arrivals, since a guest that came back under an old run would not be played. No record changes.
The tests are `ClaimedRuns.AGuestIsListedThoughAClaimToItsRunCameFirst`, `.AGuestIsListedThoughEverybodyHadHeardOfAnotherGuestWithItsRun` and `.ANewcomerThatWasToldOfANodeWithAGuestsRunPutsThatRight`.
The tests of a guest that moves to another run are now `EqualClaims`, where no host owns its runs.

To earn a run that begins like a given host's takes 2^35 hashes, over two hours of a core, and less if any of several hosts will do. Then the claims are equal, and the first wins as before: `known.guests-run-claimed-first`.

**Considered.** Letting a handshake win would let the cheat take anybody's run at any time. Drawing a new run only repeats the race. A hash of the key with no work in it leaves 31 bits, which take minutes.

**Found by** a reviewer who attacked the fix of [claimed runs](bug-evict.md).
