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
