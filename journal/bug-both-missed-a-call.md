# Two who had both missed a call passed their part for whole

**Found by** the developer of [the first mend](bug-missed-call.md), who left it open. A tester of the operator's tools found the same with two restored folders, and a tester of this fix with a relay.

**Cause.** Any second sound folder made a node up to date. Two who had stayed away seconded each other, got the record with exit 0, and could close a vote at 1 to 0 that stood 1 to 2.

**No rule can mend all of it.** Take two histories. In the first, A, B, C and D part, and A and B come back. In the second, C and D meet in between and leave again. With no server, A and B hold the same bytes and hear the same in both. To fail in the second they must fail in the first, and so whenever anybody at all is absent, since one person can write alone. Among 600 that is always.

**Fix.** `Continuity::may_have_met_since` counts who of the last call is back, and who is away. More must be back than away in the two cases that cost most:

- after a break of over 30 hours, which has room for a daily call;
- for a vote that stood open while nobody was in, however briefly. A close is refused meanwhile.

Besides, a copy of a folder is seconded only once all who are known are here.

| option | |
| --- | --- |
| All who are known | Safe, and every ordinary call exits 3. |
| Most, after any break | The first to come each day would exit 3, and so would a small call after a large one. A minority can still meet unseen. |
| **Most, after a long break or for an open vote** | The daily call is as before. |

**Tests.** `AMissedCall.IsFearedByTwo*`, `.HoweverShort*`, `.OrInWhichOthers*`, `.AndByTwoCopies*` and `.IsNotRuledOutByARelay*` failed without their fix. Three more guard against false alarms. On real nodes: `./dev bugs both-missed-a-day both-missed-a-vote`.

**Cost.** After a weekend answers exit 3 until most of the last call have been back, and all day if only half come. That held for an organiser beside a relay too, [until later](bug-every-monday.md). Nothing changes on the wire.

**What failed.** A relay that had run ever since first counted as a witness, which spared that organiser. A tester cut the relay off during the missed call. Now only visits show that somebody was in. Those who had voted were at first not awaited, and the same tester had two of them change their votes unseen.

**Left.** [A member who ran on alone](bug-lone-witness.md) passed for a witness, which was mended later. Unseen are a second call within 30 hours, a call of fewer than half, and one of people who had stayed away from the call before. Two who meet again a day later take their own call for the last. `known.both-missed-a-call`
