# A line that shrinks untold, or is a token bucket, is overrun

**This is mostly mended.** A cap that the user gives was kept in all of these. It is the line's own rate that was exceeded. The longer probes that mended it [could exceed a cap](bug-probes-over-the-cap.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Lines fell to a fifth, and were overrun by 80% for good. | Half of the first cut was still too much, so the queue passed for another's transfer. That verdict renewed itself, and a node with a cap never probed. | Heavy loss at a cut rules that verdict out. While it stands, probes test it. | `caps/untold-overrun` |
| A node that was not busy overran its line when its load rose. | Checks for shrinking were skipped above 4.5 Mbit/s, and did not reach through a bucket. | A check grows with the load, and empties the bucket first. | `UplinkCapacity.NorIsALine*`, `AnIdleBucket*` |
| A node restarted behind a shrunken line, and offered 87% too much. | It used its whole cap while its first probe was under way, and jitter got that probe ignored. | It keeps to what probes have shown until they agree with the cap. | `limits/restart-overrun` |
| Idle members' probes overfilled buckets fivefold, for good. | Rounds never ended in a measurement: the node did not know how full the bucket was, and a short queue left too few points. An unmeasured line could be probed without limit. | It reckons the tokens, takes lanes' intercepts from before the knee, and budgets probes. | `limits/bucket`, `caps/starved-bucket` |
| A bucket that came back was found 15 to 30 s late. | Each step of a round waited 3.5 s for room. | For 6 to 8 s after a fall, which the promise allows, probes do not wait. | `limits/stays-low`, `outages/bucket-relapse` |
| A line wanted in full was used to 87%, where 85% is promised. | The share was of the estimate, and probes came on top. | It is 82% of the estimate. | `UplinkCapacity.WithNoCapNoSecond*` |

Of 88 drawn meetings (`chaos --lines`, from seed 8100001), 3 have a breach where 7 did, and the seconds over a line fell from 173 to 43. Those seeds were also used to find the causes.
Promise 3 broke in 13 of them, against 12, and a rate was unsteady in 4, against 2.

**Cost.** A node with no cap offers 3.5% less. One with a cap sends a few more probes when it starts, and keeps to 3 Mbit/s for a round trip. A busy node's checks take up to 0.6% of its load, and those behind a bucket its depth every 7 s.
A member whose uplink is 83 kbit/s misses frames that it watches on five seeds of five, where it did on three (`known.outages/starved-bucket`).

## What cannot be mended
A queue forms behind a bucket of depth B and rate R only when some stretch of t seconds carries more than B + Rt. If no second carries more than R, no stretch carries more than R(t + 1). So when B is a second's worth
or more, a node that keeps within R sees exactly the same whether or not the line has come back. It must either overfill a line that may still be short, or stay low for good. It overfills, 30 s after its leeway ends and then ever more rarely.
`known.outages/bucket-stays-short` shows the one price, and `known.outages/bucket-long-dip` the other. `caps/starved-bucket` ends before the first such look, which comes at 50 s and offers four times the line's rate.
The proof does not cover shallower buckets, but a busy node overfills those too: one of 0.64 s by 32%, though not one of 0.32 s.

## Still open
- A node that restarts behind a line of 300 kbit/s, with a cap of 10 Mbit/s, overruns it with its handshakes alone if it [remembers nothing](bug-line-forgotten.md) (`known.limits/new-on-a-trickle`). Pacing every join for so thin a line was not tried.
- Loss with no queue takes 2 s to count, and jitter hides the queue of a shallow buffer, so the first measurement can come too late (`known.limits/jittery-policer`). In the model of a policer, a second may hold a tenth too much.
- A member of a site can take the LAN for its line, by probing a colleague before it knows any.
- When many lines fall to 502 kbit/s as a meeting starts, one node can still offer up to twice that, 10 s later (`known.limits/own-queue`). [Its largest cause](bug-own-queue-shared.md) is mended.

**Tried.** Only bounding the probes ended `bucket` and `stays-low`, but not the breaches among drawn meetings. Forbidding such probes left a camera off for good.
Letting any probe that passed too quickly go on without a budget overfilled buckets whose depth had been underrated.

**Found by** the review of b8965d0, in its part on outages. Some of it was known before.
