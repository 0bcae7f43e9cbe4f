# Repair flooded a slow viewer's downlink

**How it showed.** Viewers with 8 to 9 Mbit/s for nine cameras played 89 to 94% of their worst one, and froze for about a second. `slow-tail` broke promise 3 in the same way.

**Cause.** After a burst, a viewer asked for symbols that were only in its own downlink's queue. The answers and their spares lengthened that queue, which brought more requests.

**Fix.** A node puts off its requests while datagrams have been arriving back to back for over 20 ms.

**Test.** `outages/slow-viewer`.

**Cost.** None seen: `call-200` plays 99.995 and 99.997% on two seeds, against 99.995 and 99.996%.

**Tried.** No spares with answers to lone viewers. By itself that mended two seeds of six. On top of the fix it mended all six, but `call-200` missed four to five times as many frames.
Going by the downlink's usual strain, for spares, second opinions or the time to ask, mended none: that figure rises too slowly.

**What that left.** Two seeds of eleven had a viewer that plays 94 and 97% of a camera. On seed 1 of `slow-tail` no pair starves, and every expectation is met,
but one phone plays 97.96% in the 2 s after a grace, which breaks promise 3. On seed 2 one slow viewer plays 75% of one camera and 97.7% of another.

**Traced since.** Such a viewer has no time to ask, so only parity and mixes can help, and its downlink's strain of 7 ms shuts nearly all of them off. When the strain eases they come back all at once,
fill the line, and cost a few tenths of a second. Some viewers also have 18 ms of doubt about their clock. Four mends were tried on `outages/slow-viewer`, and none is kept:

| mend | result |
| --- | --- |
| parity up to a strain of 14 ms | 5 seeds of 5 broken, for 3 |
| and no request before a frame is overdue | 5 of 5 |
| speech's parity yields too, and the loss weight counts less under strain | 3 of 8 fresh seeds, for 1 |
| and mixes are bounded by the strain | none of the 5 that it was chosen on, but 3 of 8 fresh ones |

With the last of these, and routes that count all of a viewer's doubt, the worst pair on seed 2 of `slow-tail` played 95.7%.

**The second fix.** There were two causes, and either alone kept those mends from showing. The doubt was that of [a load probe that never passed](bug-crowded-probe.md). And the strain scaled the loss weight,
which misses then raised sixtyfold, so that every frame got parity at once. Now the strain bounds that weight, and mixes, which come in any amount, take what is left (`control/downlink_room.h`).

The test is `outages/crowded-downlinks`: twelve such viewers with 8 to 9.5 Mbit/s.

| | their frames missed | seeds that break promise 3 |
| --- | --- | --- |
| before | 0.63% | 3 of 4 |
| a bound on parity alone | 0.46% | 2 of 4 |
| and on mixes | 0.33% | 3 of 7 |
| a first form of the probe's fix alone | 0.46% | 1 of 7 |
| **all three** | 0.23% | 0 of 7 |
| and mixes count for more under strain (not kept) | 0.24% | 0 of 7 |

The constants were chosen on those seeds. `outages/slow-viewer` now holds on seeds 1 and 11, with no pair under 98.2%, and both are ordinary tests. On seed 1 of `slow-tail` no slow viewer or phone then broke promise 3, or was among the five slowest receivers, though [a slowed relay](bug-slowed-relay-freezes.md) did. Its other seeds have not been played since.
The first 26 s of the daily call serve every pair. The cost is some more parity and mixes on a downlink whose usual queue is 6 to 16 ms.

**Tried against the first fix.** Six viewers on Wi-Fi that stalls for up to 70 ms twice a second, with 3% loss, on four seeds: 99.992 to 99.997% was played with the rule,
and 99.992 to 99.998% without.

**Found by** the review of b8965d0, in its part on outages, which traced the known failure of `slow-tail`.
