# Honest nodes counted corrupt frames

**How it showed.** Runs of 600 honest processes had a few `corrupt_frames`, which should mean that somebody forges. No wrong frame was played, since each failed its signature.
In the simulator, eight far phones that change what they watch three times a second counted 11 in 20 s among 66 cameras, and one in 30 s among 40.

**Cause.** A mix names each stream by a seat of six bits, which its ward gave out. When a seat changed hands, mixes that were on their way, or came from a guardian that had missed
the new terms, still meant its last holder. The ward solved them as frames of the new one.

| option | corrupt frames, 66 and 40 cameras | cost |
| --- | --- | --- |
| as it was | 11, 1 | |
| a vacated seat rests for 2 s | 0 with 66 | It rests on a time: a queue of over 2 s brings the fault back. A ward that watches nearly 64 streams leaves some unguarded. |
| terms are numbered, and a mix names the number | not built | a byte in each mix and each request, and a history of seats at the ward |
| **a mix bears a hash of the streams that it means** | **0, 0** | two bytes in a mix of about 1,100, and no state |

With the hash, frames on time were 99.905% and 99.691%, against 99.885% and 99.679% before: no change. One stale mix in 65,536 passes the hash. So the ward also remembers the last eight seatings under which it took mixes, and drops a mix whose hash fits other streams under one of them. That costs no byte, and at most one good mix in 9,000 of those that name a seat which has changed hands. A mix that is older than all eight can still pass, and its frame then fails its signature.

**Test.** `Mixes.OneThatNamesASeatsLastHolderYieldsNothing`, `.NorDoesOneWhoseHashFitsBothHolders`.
