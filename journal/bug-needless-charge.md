# A line that had been found free was still charged for a queue, for seconds or for good

**How it showed.** In `limits/charge` a far viewer on a slow downlink played none of a camera. [The charge](standing-queues.md) was the largest cause of broken seeds in chaos.

**Causes,** all seen in traces.
- After a conclusive probe the links still had to vote that their floors were level, and for 8 s or more unless the probe was a telling one. On a slow line that carries media they never are.
- The probe's own load overran such a line, and its losses then passed for those of a full buffer.
- A lighter load that still overran the line was tried eight more times, ever more seldom.
- A peer obliged one probe at a time, and the asker waited out the whole probe to learn that it had been refused. Thirty weak members needed 12 s of four strong ones.
- A probe that could not tell was given up after 24 tries, refusals included, and the charge then stayed for good.

**Fix.**
- The links that were open during a probe that is conclusive by its own measurements watch the line from then on (`mesh/hidden_queue`). Most must have met their floors lately, and must not lose as a full buffer does, unless a load has just shown that the buffer had room.
- A lighter load that plainly overruns twice is lightened again.
- A peer obliges up to four at once, within half of its upload, and a refusal is known after a round trip.
- Repeats go on, every 20 s after the 24th.

**Tests.** `StandingQueues.AreNotChargedToASlowDownlinkThatWasFoundFree` and `NorToThoseWhoWaitForTheirProbe`, and `LoadProbe.*`.

**Tried against it.** `chaos --queues --seed 7100034` then had a margin of -1.9 ms: five probes that each rose by about a millisecond added up to a pass, which the vote used to hide.
A mean rise that is beyond doubt is now no pass, however small (`StandingQueues.ASmallRiseThatIsBeyondDoubtIsNoPass`).
`--late-queues --seed 7200063` had -8.2 ms: a download made the line seem short, and a load of 100 kbit/s passed. A load that was fitted only to an estimate of the line
now leaves the vote to decide, as before, and so does a colleague's pass (`NorIsALoadThatWasFittedToAWrongEstimate`).

**Cost.** A strong member sends up to 20 Mbit/s of others' probes, not 5. It takes [two peers' passes](bug-lying-probe-peer.md) to end the charge without the vote.

**What is left.** Under 20 ms of jitter, or where nobody can send 10 Mbit/s, the repeats still take from 5 s to half a minute.

| | before | after |
| --- | --- | --- |
| `limits/charge`: on time, worst pair | 95.8%, 0% | 99.7%, 85% |
| `nasty/three-people`: shaken runs that break promise 3 | 7 of 10 | 3 of 10 |

**Found by** earlier work on the project. The review of b8965d0 listed it as known.
