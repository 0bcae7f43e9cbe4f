# Drawn days on real lines

The estimator, sites and stalls were each built against small meetings. This is what happened when they first met 600 people, with no caps, on days drawn with `--lines`.

## Where it stood
On seeds 6001 to 6024, 8 days held and 20 were at rate. The estimator was not the trouble: in a calm day of 120 people, every estimate beside no transfer was within 0.92 to 1.06 of its line,
and no stall was taken for a queue. The 16 days that did not hold, by their largest fault:

| days | what failed |
| --- | --- |
| 4 | members of a site, mostly from the first scored second on |
| 6 | recovery from a failure, nearly always for viewers or cameras behind symmetric NATs |
| 3 | a shortage: the rate was 6 and 8% under what was asked, or two cameras rose late |
| 3 | one pair on a slow line; pairs behind symmetric NATs in a shortage; one camera cut for 3 s after a cut healed |

## What sites did in a large meeting
**Colleagues were starved.** Each had 200 kbit/s of the line for its own links, which is three times what it needs among 30 people. Among 600, gossip and answering others' knocks take about 250.
Those who fell behind did not learn of all their colleagues, so they fetched streams from outside, with no upload left to ask for repair. The mesh's datagrams to a colleague were charged to the line too.
Of 54 members of sites, among 600 who arrive within 5 s:

| | have yet to find a colleague at 6 s | at 8 s | at 15 s | uplink full at 15 s |
| --- | --- | --- | --- | --- |
| 200 kbit/s | 19 | 14 | 9 | 36 |
| and the LAN is free | 16 | 13 | 5 | 25 |
| **and 450 kbit/s** | 5 | 0 | 0 | 6 |
| and 600 kbit/s | 2 | 0 | 0 | 2 |

We kept 450, since it comes out of the site's cameras. We had guessed that the LAN was the cause, and it was the smaller part.

**A downlink stayed short for good.** While colleagues fetched for themselves, they filled their line. Its gateway measured what they left, 22 of 41 Mbit/s, and shed cameras. They then stopped,
but only a surge above the whole line could lift the estimate, and there can be none. The estimate now regains what they stop taking.

**An office passed for other people's uplinks.** A probe is dealt to five neighbours, so that no one downlink limits it. Five colleagues are one downlink, and their lanes agree. Members with 20 Mbit/s
measured 2.5, cut their cameras, and probed the office again every second, which made it shed its last camera. A probe now has one lane for each outside address.

## What it reached
On seeds 7301 to 7324, which nothing had played, **12 days held and 18 were at rate**, where 8 and 18 were asked. None had a late frame. That was before the target's rule and the clocks' load probe were changed.
Six of eight calm days held, four of eight days of failures, and two of eight shortages. Five shortages ended 3 to 40% under the rate asked, and one day of failures served 92%.
The daily call with no caps met every expectation on nine runs of six seeds, with 3.8 to 4.9% useless bytes.
`chaos --lines` is no better: 24 of 120 seeds break promise 3 or 4, and three played late frames behind a transfer that began before the node.

On kernel networks, one whole run held 12 of 13 cases; `cold` was not in it, and fails. `thin-bursty` fails on a target that drifts by 13 to 20%, although every estimate is within 4%. A second run of the same program, cut short, failed `faults` and three of the office cases,
in dips of under a second that touched many pairs at once. In the one that we traced, all six nodes that we looked at sent nothing for 0.2 to 0.9 s at the same moments, on cores a quarter busy, while the harness ran on.
We suspect that they waited for their shared disk, and have not shown it.

## What we tried and did not keep
Public uplinks run at 90 to 100% of what they offer while the meeting averages 55%, and viewers behind symmetric NATs have nobody else. About a seventh of that load is passing on other cameras' trunks.
Misses among eligible frames, on six calm days of about 140 people, one run each:

| | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 0.27% | 0.10% | 0.08% | 0.04% | 0.03% | 0.02% |
| a distributor takes 60% of what it relays off its budget for direct copies | 0.36% | 0.11% | 0.10% | 0.04% | 0.04% | 0.02% |
| a source has twelve relays for its trunks, not six | 0.20% | 0.10% | 0.08% | 0.02% | 0.03% | 0.01% |

The first is worse. The second looks a little better, but its worst pair was lower on three of the six, so it needs more days than we had.

For ten cameras in one office, we halved the gateway's weight in the site's budget. They went from 270 to 285 kbit/s, and the gateway's own camera dipped whenever gossip was busy, which breaks promise 4.
They cannot reach 400 by any division of the line: a camera counts its stream, with headers and a trunk's parity, at about 0.95 Mbit/s, and the line's 85% is 8.3 for ten.

## What cannot be served
A viewer whose downlink is full of a transfer plays 4 to 9% of its frames. Cubic keeps a buffer of 150 ms between 96 ms and full, and few paths are shorter than the 54 ms that this leaves at best. Those are 0.3% of a day's pairs, and its expectation allows for them.

## What is not mended
`scenarios/lines/cold.toml` plays nothing on its own seed. Its members take an invitation from the founder 0.25 s after that starts. On that seed the founder has yet to learn its outside address, so it names one that nobody can reach.
We moved the start to 1 s in order to time the joining, and then put it back, since that had hidden the fault. A founder should not hand out an invitation with only a private address while others are already linked to it.
