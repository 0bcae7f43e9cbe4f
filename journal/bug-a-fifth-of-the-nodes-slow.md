# Do a few slow nodes drag the healthy ones down?

**Found by** the real runs of 600 on hosts that lagged, which served 15 to 55% of their pairs. **Nothing was changed,** since this did not reproduce it.

Fifty simulated members in three regions watched ten cameras, under 2% loss. Ten of the fifty, four of them strong relays, were made slow. Each row is one seed, scored from 8 s after the first pause.

| the slow fifth | healthy pairs served | frames on time at the worst healthy group |
| --- | --- | --- |
| is healthy too | 100% | 99.99% |
| has hiccups of up to 300 ms | 100% | 99.99% |
| is paused for 0.12 s in every 0.5 | 100% | 99.99% |
| for 0.3 s in every 1.5 | 100% | 99.98% |
| for 1 s in every 4 | 100% | 99.99% |

The pauses raise the useless bytes to 9 to 12%. This was not played on real processes, at 600, or with less upload to spare. `overload/late-hosts` still shows the bug where a third of the machines are short of capacity.
