# One outside checker

**The problem.** `audit/`, `promises/` and `promises/outside` each had a client, a record and a judge. A rule had to be mended three times, and the audit's self-test was not in `./dev test`.

**Decision:** keep the seeded checker's client, record, forwarder and judge, since they knew most of orders and chat, and make the others stories for it. All is in `check/`.

| was | is |
| --- | --- |
| the audit's two stories, on a forwarder in Python | `check.py --audit` and `--chaired`, on the one in C++ |
| its own rules | sixteen more judges, which every story meets |
| its single nodes, and the flood of knocks | probes |
| the kernel networks' client in C++, and their count of wrong and late frames | the common client and judge. Their figures and bounds stay. |

Where two rules differed the stricter was kept: an order has 2 s in the chaired story, and `play_by` itself must be within the deadline on kernel networks.

**What went wrong.** A second reader found that a rule with no evidence no longer failed the audit. Each story now names the judges that must find some.
One thing did get easier: the audit now leaves out frames around the harness's own hiccups, as seeded runs do.

## Its first runs

These are at 7d4a200d, each on 6 cores of a machine that ran the others too. None had a wrong, late or misordered frame, lost a confirmed message or broke a cap.

| run | on time | what broke |
| --- | --- | --- |
| `--seed 9301` | 99.94% | `mass-join`: 20 of 347 pairs, in the first seconds |
| `--audit` | 99.85% | Seven cameras dipped by up to a quarter, 10 to 16 s after the two busiest relays were capped. One pair at the start, and one camera after its restart, played 97.7%. |
| `--chaired` | 98.25% | The harness was too late. And the story was wrong: it asked for thumbnails at a node whose other client wanted full frames. |
| `--chaired`, mended | 99.76% | 10 of 463 pairs, mostly in the first seconds, and six of them to phones |
| kernel networks, `control` | | nothing |

An earlier audit on a machine with four times its load had nodes that seemed not to answer for 5 to 6 s, and a newcomer that did not list four members 10 to 18 s after a partition. Neither was traced, and neither came back on free cores.
