# A leaver gave up on a long history, and exited 0

**How it showed.** Nine hosts on 8 Mbit/s each took 60 guests every 2 s, and then left one by one. `leave` stopped handing over after 10 s and exited 0, and the attendance elsewhere had 7,894 of 8,640 rows with no warning (8,016 in a later run). `check/probes.py long-history` plays it.

**Four causes.**

| cause | fix | test |
| --- | --- | --- |
| The wait ended after 10 s whatever had come, and had no outcome. | Takers report how many entries they have fetched. The leaver stays while that rises, and fails if nobody who stays is known to hold it all. | `ALongHandover.*` |
| A taker said that it had all once its walk was no longer there, which is also so after a stall or a lost link. Nor did it wait for its disk, but for chat. | Only a walk that got to its end counts, and a dropped one is begun again. The taker saves at once, and answers then. | `.IsNotConfirmedByAWalkThatACutHasEnded`, `.OrIfNoOtherDiskTakesIt` |
| The history had 4% of a line that carried nothing else. 8,640 visits are about 1.5 MB, which each node must get and on average pass on: 37 s at 320 kbit/s, before any badge. | A backlog that has stood for 2 s on an uplink with no media gets 40%, and at most 1 Mbit/s for each who asks. More than that an asker drops, since it rations signatures. | `ABacklog.*` |
| Nothing looked at the numbers of a host's batches. | A gap keeps the attendance incomplete for 5 s, and then names the host. | `AMissingBatch.*` |

On real processes, on four shared cores of a busy machine, the probe took 203 s and broke before, and held in all three runs afterwards, in 85 s, 92 s, and about as long beside other probes. Its limits are as they were.
The changes were not timed one by one on real processes. In virtual time the pace alone takes a holder on 2 Mbit/s from 80 to 800 kbit/s.
`check/probes.py slow-handover broken-handover` have a line of 250 kbit/s: 1,200 visits take about a minute, and a second `leave` or signal on the way is told as a failure.

**Tried before, and failed.** 2da7d741 had the leaver watch its own outbox for progress. It watched the wrong lane, and was reverted. Its own sending is poor evidence anyway: a taker that is asking for parts, fetching the same entries from a third, or waiting for its disk, is sent nothing.
It also failed only if a message or batch was under 10 s old, so an old backlog behind a cut still gave exit 0. Now a node notes who has shown it the same section, in the comparisons that go on anyway.

**A tester broke the first mend twice,** with real nodes on a line of 250 kbit/s.
A taker counted only what its walk had found. But it had asked for hundreds of batches as news, and the walk's own waited behind those, so the leaver saw no progress and gave up after 17 s. All that comes from the leaver now counts (`AHandover.OfARush...`). That test then showed that at 64 kbit/s the leaver's question itself waits for 3 s, so with a backlog it is as patient with silence.
And when the takers left too in the middle, `leave` exited 0, with 1,120 of 1,200 visits on one disk. A leaver who has had a standing backlog now fails even if nobody stays (`ALongHandover.OrIfTheOthersLeaveMidway`).

**The first rule looked only at media sent.** A flood of chat then took up to 11% of the uplinks of members who only watched (`Chairing.AFloodOfChat...`). Media received now counts too. A leaver stops watching, so it is as quick as before.

**Not chosen.** A share of what the call leaves, as files have. Letters go ahead of frames, and docs/security.md promises 4% beside media. So a host in a call passes its visits on no faster than before until it leaves, which ends its media.

**Cost.** A member who lies that it is fetching can hold a leaver for 10 minutes, if no honest one stays. A host whose missing batches are gone for good makes `attendance` exit 1 until a chair removes it, as a gap in the chat does.
Two rigs of the tests have no media, and now count some, so that their thin lines are as thin as they were.

**Left.** Batches after the last that came leave no gap. If everybody leaves at once with no backlog standing, nothing is handed over, and each node says so in its log.
