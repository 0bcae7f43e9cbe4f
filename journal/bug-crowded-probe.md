# A downlink that the call crowds never passed its load probe (open on real lines)

**How it showed.** In `slow-tail` a viewer with nine cameras on about 8 Mbit/s played 96.6% of one. For 45 s it took 28 ms off every deadline, and so had no time to ask for repairs.

**Cause.** Until a [load probe](standing-queues.md#a-queue-that-keeps-still) has shown its downlink free, a viewer is charged half of its shortest round trip. Its cameras left it about 2.5 Mbit/s. The full load of 5 overran that, and the lighter
one of 3 just fitted or just did not. So it neither passed twice, nor overran the line plainly enough to be lightened again. Each try also cost frames.

**Fix.** Datagrams that meet on a line leave it back to back, so the quickest pair bounds the line's rate from above, behind a transfer too (`mesh/downlink_use`). A node whose own traffic takes over half of that asks for an eighth of it.
That raises a standing queue by 3.7 ms or more, and half of that must exceed the tolerance for the pass to be telling. The peer must be twice as quick as the line, or its own uplink may have spaced the datagrams. It still takes two passes and two peers.

**Tests.** `StandingQueues.NorToADownlinkThatTheCallCrowds`. Without the fix its viewers play 85 to 94% on three seeds, and with it 99.95% or more. `StandingQueues.MakeNothingLateOnSuchADownlink` puts a download on those lines.

**Cost.** None seen. Lines of over 40 Mbit/s, and those whose shaper lets bursts through, are probed as before.

**Still open.** A tester of the fix showed that it works only on a line that spaces every datagram exactly. One pair that comes closer spoils the bound. On real processes the line counted as crowded in none of 45 probes, and the test's viewers played 77 to 92%, where they had played 68%.
Behind a simulated bucket of 2 KB they play 95 to 98% on six seeds, and played 94 to 99% before this fix and those for [the slow viewer](bug-slow-viewer.md). `known.limits/crowded-shaped-downlinks` is expected to fail.
A rate from longer trains is left to try. It would be no upper bound, so it needs a proof that it lets no queue pass.

**Tried.** Counting such a pass as fitted, but not as telling, left the charge for 5 s more while the links voted.

**Found by** tracing the pairs that missed in `slow-tail`.
