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

To earn a run that begins like a given host's takes 2^35 hashes, over two hours of a core, and less if any of several hosts will do. Then the claims are equal, and the first wins as before.

**Second fix.** The host never learnt who had won, so a guest that had lost stayed hidden for good. Quiet guests made that easier: the attendance gives their runs away, and nobody keeps those for them until they send.
Now a host sends its guest on if it hears of a rival before, or within 1.5 s of, the guest's first track. A later rival has come second everywhere, and still moves nobody. The tests are `EqualClaims.AGuestIsListedThoughAnEqualClaimToItsRunCameFirst` and `.AGuestWhoseRunWasTakenWhileItWasQuietIsHeardWhenItSpeaks`.
This only narrows the hole. A guest moves at most every 10 s, the cheat can race it again, and now costs it a move even when it loses.

**A prefix that the host earns anew when it sees a rival** was the plan, and was dropped by arithmetic, unbuilt. A cheat who searches for one prefix finds all the others on the way. After the same 2^35 hashes it holds a proof for 63% of the 2^19, so a new prefix wastes none of its hours.
What would end it is a run that is earned whole for each guest, by its page or by its host, so that to match it takes 2^47 hashes. That puts a proof in every pass, and 16 ms of native work before every change of host.

**Considered.** Letting a handshake win would let the cheat take anybody's run at any time. Drawing a new run only repeats the race. A hash of the key with no work in it leaves 31 bits, which take minutes.

**Found by** a reviewer who attacked the fix of [claimed runs](bug-evict.md).
