# The audit's runs

[The audit](../audit/README.md) was written from the documents alone. This is every run of it, bad ones included.
All were on a 32-core machine that other work kept busy (load 30 to 80). Lag is the audit's own 99.9th percentile; above 10 ms timing does not count.

| run | nodes built from | lag | frames played | on time | promises 1-4 | other checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | aa55538 | 5 ms | 1,539,626 | 99.944% | held | `strangers`, `bad-requests`; `stalled-client`, through the audit's own fault |
| 2 | f89cf69 | 6 ms | 1,585,101 | 99.956% | held | `strangers`, `bad-requests` |
| 3 | 43a57e1 | 7 ms | 1,762,915 | 99.961% | held | `strangers`, `bad-requests` |

Run 3 added two things, and took nothing away: a clock of its own for each node, and a last chapter in which a relay turns slow.

## Findings

1. **A replayed answer draws a hello.** A stranger who resends a 60-byte answer from its own address, *after* the original was delivered,
   is sometimes sent a hello of 272 to 291 bytes, which took public-key work. Six times in run 2 (1,708 bytes; 1,198 in run 1, 2,581 in run 3),
   each within 2 s of some node's restart. docs/security.md allows that only to a copy that gets in ahead, and docs/protocol.md says that each greeting is taken once.
   It is no amplifier overall: those six cost the stranger 3,466 replayed answers.
2. **`set_name` accepts bytes that are not UTF-8**, and changes the name. docs/api.md says that text is UTF-8, and that a bad request is refused.
3. **`publish` accepts a `handed_at` a minute in the future**, which cannot be the client's clock reading. The documents do not say what becomes of such a frame.

## What went wrong in the audit itself

- The first forwarder was to rewrite ports with nftables. The kernel refused that in a user namespace, so it was dropped, and nodes use `--advertise`.
- In run 1 the stalled client was stopped by a signal, and its process ended without writing the rest of its record; the cause was not found.
  It now simply stops reading, for the same 14 s, and the audit fails loudly if any of its own processes dies. The check is the same.
- Run 1 did not record which kind of replay drew a reply. Each kind now has a socket of its own.
