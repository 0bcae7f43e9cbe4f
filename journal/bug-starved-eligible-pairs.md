# Pairs that have the capacity play under 98%

**This is open.** Two causes are mended: [routes that ignored a viewer's doubt](bug-routes-ignore-doubt.md), and [parity on a full uplink](bug-drowned-in-parity.md).
[Earlier work on it](starved-pairs.md) has its own entry. The figures are of one simulated run each, at ab823ef and now, which includes the mends of the clock's charge.

| test | on time | worst pair | what is left |
| --- | --- | --- | --- |
| `known.limits/full-source` | 79.8%, 92.1% | 48%, 82% | 20 ms of jitter, a doubt of 36 to 80 ms, and a source that sends to far viewers who cannot play it. |
| `known.limits/rationed` | 76.4%, 98.9% | 0%, 97.8% | Two public members in one region carry about 290 copies at 60 frames a second. At a camera's floor, headers take about as much as pictures. |
| `known.limits/charge` | 95.8%, 99.9% | 0%, 90% | What is taken off the deadline for a queue that cannot be ruled out. |
| `known.limits/starved` | 83.4%, 89.0% | 56%, 84% | Most uplinks of one region are cut to 922 kbit/s untold, so a camera there goes through a deputy and two more hops, with 20 ms of doubt. Afterwards runs of loss make parity half of all upload, and uplinks stay full. |

Each has floors in tests/known/limits.cmake, and is red under them. tests/calls/unmet.txt has small calls that also fall short. Nothing was tried for those.

## The broken chaos seeds
Seeds 9200001 to 9200200 at ab823ef, by the commonest cause of a missed frame. That is a sorting, and no proof. With those two mends, and before those of the charge, 36 are broken for 38.

| cause | seeds | example |
| --- | --- | --- |
| The frame came within the deadline, but not within what the clock's doubt left. | 19 | 9200131 |
| Loss or lateness on a path of several hops, with large frames or runs of loss | 8 | 9200082, 9200168 |
| No link, mostly after many members had moved | 4 | 9200117 |
| Frames on their way when a fault struck | 3 | 9200002 |
| A source was still catching up, behind a cut | 2 | 9200005 |
| Cameras shed for lack of relays | 1 | 9200047 |
| A cap | 1 | 9200007 |

## Tried, and not kept
- A source fills 71% of its uplink, not 85%. In three runs the worst pair of `limits/full-source` played 80 to 86%, for 64 to 82%. But none of 14 broken seeds was mended, two lost 8 to 13% more frames, and rates fell by up to a fifth.
- A source's own queue lowers its limit. That was worse: `limits/full-source` played 86 to 87% on time, for 90 to 93%.
- Direct copies first to subscribers that are within 62% of the deadline: 345 starved pairs for 266, on 24 broken seeds.
- A full distributor sends only key frames to a lone viewer who is too late anyway, and drops sooner what a viewer's doubt makes late.
  `limits/full-source` was better on three seeds of four, but 14 broken seeds had 59 starved pairs for 41.
- [Going by measured ages](bug-flattering-quotes.md) and [keeping a gateway until another delivers](bug-left-for-worse.md) were kept, but do nothing for `limits/starved`: 81 to 86% on time in all their forms.

**Found by** seeded runs of `chaos`, before b8965d0. The review of that commit sorted them by cause, in its part on outages.
