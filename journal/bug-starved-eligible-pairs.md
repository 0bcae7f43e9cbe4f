# Pairs that have the capacity play under 98%

**This is open, and no mend has been tried yet.** [Earlier work on it](starved-pairs.md) has its own entry. The figures are of one simulated run each; *before* is b8965d0.

| test | on time, before and now | worst pair, before and now | cause |
| --- | --- | --- | --- |
| `known.limits/full-source` | 88.7%, 79.8% | 64%, 48% | A source's own limit comes from a count of copies, and never from its real queue (src/route/fair_rates.cpp). |
| `known.limits/rationed` | 84.9%, 76.4% | 1%, 0% | Three public members carry 73 walled ones. Cameras are at their floor, and eligible viewers shed them. |
| `known.limits/charge` | 98.8%, 95.8% | 73%, 0% | Probably what is taken off the deadline for a queue that cannot be ruled out. [That charge now lasts longer](bug-inconclusive-probe.md). |
| `known.limits/starved` | 32.1%, 83.4% | 0%, 56% | Not traced. |

Three of the four are worse than before the deadlines were mended. Why has not been traced.
tests/calls/unmet.txt has four small calls that also fall short.
