# What still failed in the browser call

**Decision:** mend each kind of miss that a trace of the full call showed. All runs are simulated.

## The problem
`browser-call` held on one seed of three. We had blamed the estimate of a guest's downlink. A trace of seed 21 showed that it held tiles back from one guest of 450, until 16 s. The misses had other causes.

| cause | mend |
| --- | --- |
| A cellular camera's key frame closed all three lanes' windows, and the next thumbnail waited a round trip: 25 starved pairs. | A fourth lane, which a key frame leaves free, and six beyond a round trip of 45 ms. |
| Each guest who failed over was sent the whole list of people at once. With twelve arriving, a host's queue reached 142 ms. | The list is paced for a guest who already has pictures. |
| A standby was whoever had answered, often a far door of the link. | Up to six tries for a near one. |
| One frame that is lost on the way up is lost to all viewers, and one thumbnail is 3% of the two seconds after a grace. | More repair where not even key frames queue, and two repair symbols for a small frame. |
| An outage or a longer path passed for a full downlink. | Neither counts now, and a limit that has been outgrown rises by half each second. |
| A guest was referred away from a crowded host, to the standby whose death had crowded it. | The standby must have answered since the referral. |

A run costs 14 minutes of a core, so these were not measured one by one.

| `browser-call` | seed | verdict | `recovery_s` |
| --- | --- | --- | --- |
| before, stopped at 54 s | 21 | 25 starved pairs, three slow recoveries | 7.7 |
| four lanes, the paced list, the downlink's mends and [the probe](guests-probe.md) | 21 | one slow recovery | 2.9 |
| and near standbys, and more repair (c1393bcf) | 31, 33 | held | 1.4, 0.7 |
| | 32 | one starved pair, three slow recoveries | 3.1 |
| | 22 | one starved pair, and `switch_s` 2.4 | 0.8 |
| and six lanes, two repairs, and standbys in the price | 61, 63 | held | 1.1, 0.9 |
| | 62 | two starved pairs, three slow recoveries | 2.5 |

With the last row's code `browser-small` held on seeds 51 to 53. On seed 42, where London's only open member dies, its worst pair rose from 53 to 97%, but it serves 92% and still fails. The mend of referrals came from that seed, after these runs.

**What failed:** giving each symbol to the least busy lane. A thumbnail and its repair then shared one packet, and whole frames were lost every few seconds.

**Not built:** a sender's move without a gap. Both of its runs would have to be listed, routed and merged at every viewer.

## TCP and the cap
A node now asks the system what each stream has sent, and charges whatever it had not counted. It hands a stream nothing while a packet's worth is unsent.

| chaos seed 9211 | over the cap |
| --- | --- |
| charged ten times a second, with 4 kB unsent | 0.65% |
| charged at each turn, with 1.2 kB | none |

Breaches had been of up to 19%. The daemon's side has not been measured on a lossy kernel network.

## Chaos
There was time for 124 fresh seeds of `chaos --guests`, from 11000, 11150 and 12000. Those that were still running at the end, and so the larger meetings, are under-represented.
None had a wrong or late frame. One left a guest dark, for 5.4 s (12043). In one a guest overran its uplink by 8% (11022), and in one a member its cap by 0.2% (12047). 57 broke promise 3 or 4, about the same share as before.
In seed 9008, twenty guests share one host, which holds their tiles back while the cameras keep a high rate: a host's shortage does not slow cameras down.

Of the earlier dark seeds, 9041, 9048, 9062, 9178, 8013 and 8161 no longer are. 9143, 9145 and 9216 still were when last run.

## Who must install
The call of 600 was cut to 27 s, with the late guests in by 18 s, and scored from 21 s, on seed 71. [The figures](../docs/guests.md#how-many-must-install) are from one seed each.
