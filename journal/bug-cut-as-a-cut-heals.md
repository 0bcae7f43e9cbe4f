# A camera is cut when relays that were cut off come back

**How it showed.** Once with real nodes, in the outside case `faults` at c352d88. Three relays were cut off for 6 s. As they came back, one camera's target fell from 400 to 192 kbit/s, and was back within 8 s.
No pair played under 99.8%, and no node used over two thirds of its cap.

The simulator shows it too. On five seeds of seven a camera fell to between 293 and 342 kbit/s for 2 to 4 s. Each time that was just after a cut had healed, and never while it lasted.

**Cause.** Traced only in part, in one simulated run. Within 0.4 s of the healing the camera's own node became the gateway of nine streams, where it had relayed none. Its upload rose from 2.8 to 6.5 Mbit/s, of 11.5 that it could use.
No other node was near its cap, and no other camera was cut.

The rest was traced when `lines/faults` showed it too, with a camera at 149 kbit/s on an uplink that was two thirds full. Other gateways took those streams from that node, so `FairRates` counted it as their proxy.
A proxy may fill only 31% of its uplink with such copies, and its own camera was cut to fit.

**Fix.** That share holds only for a source's deputy or anchor, which has no other way out. A node that feeds other gateways by chance may fill 85%, as a source does.

| lowest rate in kbit/s, on four timings | before | after |
| --- | --- | --- |
| `limits/cut-heals` | 387, 393, 400, 400 | 400 on each |
| `lines/faults` | 384, 397, 400, 400 | 400 on each |

Both columns were taken with [the downlink's budget](unfinished.md) in.

**Tests.** `call.limits/cut-heals` and `call.lines/faults`.

**Found by** the check of the promises. A reader of the tests reproduced it.
