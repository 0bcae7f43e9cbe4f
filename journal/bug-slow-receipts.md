# On a slow disk a message took twice as long to be called sent

**How it showed.** The probe `power-storm` could not set itself up: it cuts the power within 0.9 s of four messages, five times, and none had been confirmed. Nothing was lost.

**Cause.** The history now has its own file, so a write takes two syncs. That pushed a holder's save past the asker's early questions, and the asker waits half as long again each time. Meanwhile each node rewrote its link, in four syncs, whenever the same doors came in another order.

**Fix.** A holder gives the receipt that it was asked for as soon as the message is saved. A link that has not changed is not written.

Twenty messages among four real nodes, with 60 ms for each sync; one run of each, on a busy machine:

| | median | slowest |
| --- | --- | --- |
| 0.2.0 | 0.44 s | 0.53 s |
| before | 0.80 s | 1.11 s |
| with prompt receipts | 0.42 s | 1.04 s |
| and the link left alone | 0.41 s | 0.51 s |

**Test.** `check/probes.py power-storm`, unchanged. It held in six runs of six.
