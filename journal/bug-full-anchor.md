# Among 600, one node was dialled by all, and answers took 8 s

**Found by** the timing of whole answers among 600 nodes, in virtual time and with no fault: the median was 7.95 s, and 4 of 20 were not whole.

**How it showed.** Each wave had 599 runs within a second. The last was always the organiser's. Eight minutes into the call its node held 500 of the 600 visits, and 500 first questions waited in its queue.

**Cause.** Everybody had met that node first, none was nearer, and so most kept it as an anchor. It shed what it had over 285 links. Each who was shed dialled again at once, since an anchor was given up only for a far better one. The new links' summaries filled its share of the uplink for good. So it never got to fetch, its sums differed from everybody's, and no link lasted long enough for a walk.

**Fix.** A node that is shed chooses its anchors again, and the full one counts as 50 ms further away for 30 s. Within 5 s that node had 37 links and every visit. The median became 0.3 s, the longest 0.35 s, and all 20 were whole.

**Tests.** `AnAnchor.ThatShedsANodeForWantOfRoomIsNotKeptByIt`: without the fix 18 of those who were shed kept it. `ACrowdedNode.*` guard [the two earlier mends](bug-starved-echoes.md), which had treated what followed from this.

**Cost.** None below 270 links. Above, a node may take an anchor that is up to 50 ms further away, and announces the change.

**What failed.** A lane of its own for a crowded node's walks brought 8 visits in 10 s, as their links were shed under them. It was dropped. The 50 ms alone changed nothing, since only the best anchor was ever compared.

**How it was measured.** The 600 take 45 minutes of a core to gather. So each variant was patched into a fork of one gathered process, which had gathered without the fix. They have not been gathered afresh with it.
