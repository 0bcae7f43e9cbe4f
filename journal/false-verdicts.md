# A storm of false verdicts

**Problem.** On twelve hosts that were nearly full, 600 real nodes at 3f5c338 played **29%** of frames. Rates fell to their floor, and that freed no processor time at all.
In a second run each node changed routes 50 times a second. The promise is that a stall sets off no storm of rerouting, and this one fed itself.

**Cause.** It came back with 100 nodes on four cores, where a trace gave the reason for each change. Two in three were the watchdog giving up a gateway that was alive.
It waits a round trip and 10 ms for its last probe, and on a full machine answers take longer than that. Each verdict moves several streams, which costs subscriptions, links
and duplicate frames, and makes the next answer later still. Most of the rest were gateways handing streams to each other, because all had [lowered their offers](late-nodes.md).

**Options.**
1. *Wait longer, always.* Every real failure would cost more frames, in every meeting. Not built.
2. *Wait longer while this node's own processor is late.* It cannot see a gateway that is late, and a healthy node on a busy host would fail over slowly. Not built.
3. **Learn from mistakes** (`route/patience.h`). When a peer that was given up answers a probe sent *before* the verdict, it was only late. Each such case lengthens the wait by half
   and 5 ms, up to half a second, and the extra halves every 4 s. A peer that really was cut off never answers those probes, so it teaches nothing. SWIM's Lifeguard extension has the same idea.

| | changes of route, a node and second | on time |
| --- | --- | --- |
| 100 real nodes on four cores, before | 22.7 | 40% |
| with patience | 4.5 | 53% |
| with patience, counting any answer within a second as a mistake (not kept) | 5.4 | 64% |
| `quick/daily-call` simulated with `--hiccup-ms 150`, before | 12.8 | 87.9% |
| with patience | 3.1 | 88.9% |
| with `--hiccup-ms 60`, before and after | 0.28, 0.20 | 99.45%, 99.45% |

The real rows are one run each, on a machine that had other work, and "before" ranged from 7 to 23 changes and from 40% to 49% in three runs. So they show that the storm is gone, and no more than that:
four cores cannot carry 100 nodes. The third row was not kept because a short cut would slow the next real failover.
