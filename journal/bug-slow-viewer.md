# Repair flooded a slow viewer's downlink

**How it showed.** Viewers with 8 to 9 Mbit/s for nine cameras played 89 to 94% of their worst one, and froze for about a second. `slow-tail` broke promise 3 in the same way.

**Cause.** After a burst, a viewer asked for symbols that were only in its own downlink's queue. The answers and their spares lengthened that queue, which brought more requests.

**Fix.** A node puts off its requests while datagrams have been arriving back to back for over 20 ms.

**Test.** `outages/slow-viewer`.

**Cost.** None seen: `call-200` plays 99.995 and 99.997% on two seeds, against 99.995 and 99.996%.

**Tried.** No spares with answers to lone viewers. By itself that mended two seeds of six. On top of the fix it mended all six, but `call-200` missed four to five times as many frames.
Going by the downlink's usual strain, for spares, second opinions or the time to ask, mended none: that figure rises too slowly.

**Still open.** Two seeds of eleven have a viewer that plays 94 and 97% of a camera (`known.slow-viewer`). On seed 1 of `slow-tail` no pair starves, and every expectation is met,
but one phone plays 97.96% in the 2 s after a grace, which breaks promise 3. On seed 2 one slow viewer plays 75% of one camera and 97.7% of another. None of these was traced.

**Tried against the fix.** Six viewers on Wi-Fi that stalls for up to 70 ms twice a second, with 3% loss, on four seeds: 99.992 to 99.997% was played with the rule,
and 99.992 to 99.998% without.
