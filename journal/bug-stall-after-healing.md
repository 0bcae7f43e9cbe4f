# After a partition healed, a node that had all the orders served nobody for 2 s (open on very thin lines)

**How it showed.** `promises/check.py --seed 9541`: both sides' chairs had given orders, and a node stayed `catching_up` for 1.9 s after it had them all.

**Cause.** A node that a [tally](bug-outwaited.md) has stopped needs two fresh witnesses, and a new word from each member who had claimed to have more. When a cut heals, all who meet again ask each other at once, and push each other the same orders.
On a thin line that filled the queue for seconds. The node's own questions waited for it to empty, and so did a thin claimant's answer. And a claim in a summary that answered no question was not dropped when just those orders had come.

**Fix.** What it takes to have caught up is unchanged, but for that last claim.

- While its talk is backed up, a node asks no new partners. Nor does it answer those who have caught up, if they have the same orders or it is catching up itself. They ask again.
- It pushes no order to a member that has shown the same orders.
- Until it has caught up again, the log may use 20% of its uplink, and not 4%. It passes on no media then.

The longest stall in a simulated meeting of 30, by the uplinks of the ten on one side, over 30 seeds or 60:

| kbit/s | mean before | worst before | mean after | worst after |
| --- | --- | --- | --- | --- |
| 20,000 | 0.16 s | 0.52 s | 0.15 s | 0.52 s |
| 1,500 | 0.48 s | 1.44 s | 0.24 s | 0.50 s |
| 1,000 | 0.81 s | 1.98 s | 0.33 s | 0.70 s |
| 600 | 1.97 s | over 2.8 s | 1.03 s | over 2.7 s |

**Test.** `AHealedPartition.KeepsNobodyWhoHasTheOrders...`.

**A cut in one direction.** Before this fix, `promises/check.py --seed 11101 --episodes partition` showed a node that caught up 2.25 to 2.5 s after the heal. Its cause was not traced.
With the fix, 40 simulated cuts of that kind, in either direction and with lines of 1,500 kbit/s or more, had everybody serving within 0.8 s. Three runs of that seed with real processes had within 0.6 s.

**Cost.** The larger share, for those moments. On a thin line, chat starts to flow across the healed cut a little later.

**Tried, and dropped.** To put the node's own question at the head of the queue, to ask likely witnesses first, and to let passed-on orders share the line with the talk. Each gained little, and the last would slow a removal.

**Open until the new record,** with which `AHealedThinPartition` held on its 30 seeds and on 30 fresh ones. At 600 kbit/s a member who is serving has 2.5 kB a second for the log, and the orders that it passes on go first.

**Found by** the check of every promise, with real processes.
