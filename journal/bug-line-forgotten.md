# A node that restarted believed its cap again, and overran a line that it had measured

**How it showed.** In `limits/restart-on-a-trickle` a node with a cap of 10 Mbit/s had found its line to carry 300 kbit/s. After a restart it offered twice that for three seconds.

**Cause.** The state folder held the line's rate, but a cap overrode it. The simulator's disk did not hold it at all.

**Fix.** A remembered rate under the cap counts as measured, and probes look for more at once. It is forgotten when a higher cap is believed. The simulator's disk keeps it by the daemon's rule.

**Tests.** `limits/restart-on-a-trickle`, which holds on seeds 1 to 5, `UplinkCapacity.ACapIsNotBelievedAgain*` and `KnownLines.ALowFigureIsForgotten*`.

**Cost.** If the line has come back meanwhile, the camera reaches its ceiling one or two seconds later. No format changed.

It then [stuck](bug-remembered-line-sticks.md), which has been mended.

**Still open.** With an empty disk there is nothing to go by: `known.limits/new-on-a-trickle`.
[Quicker cuts for loss](bug-shallow-buffer-unmeasured.md) took that from four seconds and 137% to two and 99%. What is left is the handshakes, which leave before any answer can tell of the line.
Any pace at which a node starts is too much for some line, and one that suits 300 kbit/s would make every join take seconds.

**Found by** the fixer of [overrun lines](bug-overrun-lines.md).
